# A change was accepted that left too few operators

**Found by** the review of d98578b, in its part on writing.

**How it showed.** With four operators down, `ark roster submit` saved a change of a fifth's address or sealing key. A slip in it would have stopped the registry.

**The cause.** A seat was counted among those that stay if its signing key stayed.

**The fix.** Its address and its sealing key must stay too.

**The tests.** `TestASeatThatMovesIsNotCountedAmongThoseWhoStay` and `TestAHandoverVouchesForOneSeatOnly`.

**The cost.** None, but that such a change waits for nine others, or for `--handover`.

**Tried against it.** One change can move many addresses, and `--handover` excused them all. It now counts one seat.

**An independent attack.** A submitter that had not learnt the roster before its change within 2 s skipped the check, and the change was saved with too few operators live. It is now refused, and can be tried again.
The test is `TestAChangeIsNotSentUncheckedByAClientThatLacksTheRosterBefore`.

**What is left.** "Live" is each operator's own word, so liars can make a change seem safer than it is.
