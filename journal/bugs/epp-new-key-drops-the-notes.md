# After a registrar changed its key, a lost EPP store lost its locks and holds.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A held domain became `inactive` with no servers, and the delete of a locked one got 1000.

**The cause.** A gateway that ran while the names moved to the new key set each domain aside as gone. After the restart a domain came back only when a command named it. Until then its only note had the old key's tag, which the gateway ignored.

**The fix.** A note also names the registrar's id, which outlasts a key, and the gateway [replays the name's history](../epp.md#which-is-right-the-store-or-the-ledger) across a transfer that the owner's own key has signed. So the id is public.

**The test.** `TestANewKeyWithAnEmptyDiskKeepsTheOldKeysLocks`.
