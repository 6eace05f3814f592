# `ark rescue apply` gave up its own pages, and then blamed the copy

**How it showed.** A reader who attacked [the fix for page-in-another-place](page-in-another-place.md) had noticed a misleading message. Seven states of the operator's ledger were then tried against seven of the copy, and against none.
If the operator's own had a page in another's place, and the copy had all the pages but no sound checkpoint, `apply` set all of its own pages aside and failed with "does not verify: 0 pages from 0 on, of 2". `plan` had accepted the same two.

Three other messages misled. With no `--ledger`, a damaged ledger was said not to be at the plan's checkpoint, although it was. If no copy would do, nothing said what was wrong with which.
And of a ledger with such a page it was said that it had 2 pages, and that the first 2 were sound.

**The cause.** Only the operator's own directory had the checkpoint, so that was the source of the copy, mended in memory. The real ledger in the same files was still damaged, and made room for the pages by cutting off those that the source was reading.

**The fix.** `apply` first mends its own ledger from the copies, where it is. The messages now name damage, and give each ledger's reason. That costs nothing.

**The tests.** `TestApplyMendsItsOwnLedgerFromACopyThatHasNoCheckpoint` and `TestApplySaysWhatIsWrongWithEachLedger`.

**Tried against it.** Only by its author, with the same 56 pairs. Each that has a sound checkpoint and a sound copy of every page now reaches the restart.
