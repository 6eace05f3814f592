# The registry stopped until a rescue if every operator lost both copies of its checkpoint

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** In the test, four operators with sound pages stayed `starting`. Nothing false was served.

**The cause.** Only those two files held the checkpoint's certificate, and no operator resumes from a checkpoint that it cannot prove.

**The fix.** The frame that an operator writes after each checkpoint also holds the certificate, and a ledger that has lost both files takes it from there. An operator needs that log to vote at all, so no smaller loss than [five disks](../rescue.md) is left.

**The cost.** One certificate for each checkpoint in the write-ahead log, with no further sync. The log is in version 4, and version 3 is still read.

**What it does not cover.** [A page in another's place](page-in-another-place.md) in every large ledger may still take a rescue. That is by reading, and has no test.

**The tests.** `TestTheLossOfBothCheckpointsInEachLedgerDoesNotEndTheRegistry` and `TestALogOfVersion3IsReadWhole`.
