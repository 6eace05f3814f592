# An export did not notice a second history

**Found by** a model that read [the journal](../audits-remember.md) at 344c211f.

**How it showed.** All the operators began again from empty disks, and `ark zone` exported the new history without a word.

**The cause.** It threw its copy of the ledger away, and kept no checkpoint.

**The fix.** It keeps each shard's last checkpoint in the home, and compares the next with it by the audit's own rule.

**The cost.** One small file for each shard.

**The test.** `TestAnExportNoticesARegistryThatHasBegunAgain`.
