# A deceived operator stored the same false pages again and again

**Found by** a tester of the fix for [shorter-checkpoint](shorter-checkpoint.md), in the simulator.

**How it showed.** An operator had been cut off while a quorum's worth of keys retired or lied, and had been led onto a forged ledger. A liar then offered it a later checkpoint whose pages were more, and did not follow from its own.
In 30 simulated seconds it made 12 leaps, which took its disk from 57 kB to 43.6 MB. With the last page served whenever it was missing, its files went from 18 to 520. No answer was wrong.

**The cause.** The ledger found out only after storing the pages that they did not match. It could not tell whether its checkpoint or some leftover pages were to blame, so it set them aside in a file and asked again. Mirrors and audits did the same.

**The fix.** The proof of some pages holds the root of all the earlier ones. The ledger now compares that with its checkpoint's, and refuses pages that do not follow from it, unless a rescue or a retired signer shows that its own may be the false one.
So nothing is stored, no leap begins, and nothing has to be remembered.

**The tests.** `TestPagesThatDoNotFollowFromTheCheckpointAreNotStored` in the ledger, and `TestALongerForgeryDoesNotFillADeceivedOperatorsDisk` in the simulator.

**The cost.** None that we could see: a few hashes for each reply.

**What no fix can prevent.** Whoever has nine keys of the newest roster that an operator knows can also forge checkpoints that do follow from each other, with any number of pages. Until it hears of the changes, the operator cannot tell those from a registry that grows.
