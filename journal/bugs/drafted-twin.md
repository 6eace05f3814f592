# `ark submit` called a claim saved on the strength of an old one

**Found by** a tester of the clients.

**How it showed.** A name was claimed, and later released or transferred. Its first owner drafted the same claim again. `ark submit` printed "Saved" and exited with 0, although it had written nothing and the name was not theirs. After a release it warned, and after a transfer it did not.

**The cause.** A draft of a claim is made without a lookup, so it is of version 1. The old version 1 had the same content, and was taken for the draft's own record.

**The fix.** A drafted version 1 gets [signatures of its own](slow-claim.md), as the record of `ark claim` does. If version 1 is another record with the same content, and the name now has another owner or none, the draft has lost, and the command exits with 3. If version 1 is the draft's very record, it exits with 0 as before, and now warns of a transfer too.

**The test.** `TestADraftedClaimIsNotCalledSavedForAnOldTwinOfANameThatHasGone`.

**The cost.** The command's lookup now comes before its report. A copy of a saved draft that has other signatures is called lost once the name's owner has changed.

**What is left.** A key in an SSH agent signs the same content in the same way each time. Its draft can be the old record itself, byte for byte. That record is saved, so the command exits with 0, and warns.

**Tried against it.** A tester of the fix found that an old twin was still called saved, with no warning, if the name had kept its owner and had other data. The command compared only the owner. It now compares the data too, as `ark claim` does: the twin exits with 3, and the draft's very record exits with 0 and warns. The cost is that a copy of a saved draft that has other signatures is called lost after an edit too. The test is `TestADraftedClaimIsNotCalledSavedForAnOldTwinOfANameThatHasOtherData`.
