# An EPP gateway with an old or empty disk deleted locked domains.

**It is fixed.** It was found by a model that read the documents.

**How it showed.** After the directory was lost or restored, the `client…Prohibited` statuses were silently gone.

**The cause.** Only the gateway's store had them.

**The fix.** The statuses of a domain and its hosts are kept in a [note in the ledger](../epp.md#locks-in-the-ledger). So they are public, take some of a name's 4,096 bytes, and cost a version for each change.

**The test.** Those in `epp/note_test.go`.
