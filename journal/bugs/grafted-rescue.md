# A forged rescue fitted into the true chain of rosters

**Found by** the review of d98578b, in its third look at safety.

**How it showed.** Nine offline keys of an old roster gave a new reader a rescue with a restart of their own. The true changes followed it. From then on the attacker could show any record as fresh, under nine honest statements.

**The cause.** A restart needs no certificate, and neither later changes nor statements say which restart they follow. A verifier kept the first that it saw, and nothing ever made it look again.

**The fix.** A rescue's record may have no signatures, so it cannot be an ordinary change's. Beyond that, a reader compares all the changes that it has only on hearsay with each server that it connects to.
If it is shown a second branch that nine offline keys have signed, it verifies nothing more, and remembers that. Changes that are handed out in `genesis.rosters` settle the matter.

**Tests.** `TestARescueCannotBeGraftedOntoAnOrdinaryChange`, `TestAForgedBranchIsFoundOutByAnyHonestServer`, `TestAForgedBranchThatWasRememberedIsNotBelievedOnceAnHonestServerHasSpoken`, `TestAMirrorOnAForgedBranchStopsOnceItHearsAnHonestOperator`, `cert/rivals_test.go`, and the vectors whose verdict is `forked`.

**The cost.** Availability. With nine offline keys of an old roster, one liar can now stop a reader, a gateway or a mirror that has the true chain, unless its `genesis.rosters` reaches past that roster. Before, such a reader was safe, and one that heard the liar first was deceived for good.
[No rule can tell the two apart](../../docs/security.md#forged-branches), and a wrong answer is the worse. Each new connection also fetches the changes that were not handed out, at a few kilobytes each.

**Tried against it.** The first cure stopped only the record of an ordinary change. The record of a true rescue still worked. So did a whole forged branch that copies the true operators and version, under which every honest answer verifies: that is why a reader compares even when nothing fails.
Letting a restart lapse with its signers was no help against that, since the forger keeps its own offline keys seated.

**A second reader** found two ways round the fix, [after a rescue](fork-after-a-rescue.md) and [in a DNS gateway's cache](cached-across-a-fork.md). The proof that a reader must stop was checked, and holds for one that followed the true chain early too. The threat model now says why.

**A later attack** had grafts among the 700 random lists of [rival-change](rival-change.md), and none was believed after the true list.

**What is left.** An operator keeps the branch that it had first, so it must be set up with the newest changes. Python remembers nothing between runs.
