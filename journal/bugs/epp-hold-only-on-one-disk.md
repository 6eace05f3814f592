# An EPP gateway with an old or empty disk lost the name servers of a domain on hold.

**It is fixed.** It was found by a model that read the documents.

**How it showed.** A lost directory lost them, with their glue and DS records. A restore brought back earlier ones, which the end of the hold published.

**The cause.** Only the gateway's store had them.

**The fix.** They are kept in a [note in the ledger](../epp.md#locks-in-the-ledger). What must not be public is [on two disks](epp-contacts-only-on-one-disk.md).

**The test.** `TestLocksAndHoldsOutliveTheGatewaysDisk` and `TestABackupBringsBackNoOldLocksOrHeldServers`.
