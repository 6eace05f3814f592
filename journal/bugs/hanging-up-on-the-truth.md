# An operator with a rival change hung up on the peers that could correct it

**How it showed.** Seed 10012420 of the simulator found it. An operator that had missed changes of roster was shown a rival of the next one, by retired keys. It then took an honest peer for a liar, because of a header in that peer's pulse.
A server closes such a connection, and the true changes come by the same one. It has not been shown on real processes.

**The cause.** Since [signatures cover their roster's record](framed-on-a-forged-chain.md), no true header of a version verifies under a rival of it. Before, that was so only for the seat whose key differed.

**The fix.** A header that fails under the operator's newest roster is no lie, if the pulse names a later roster. The pulse is passed over, as one is that has a header of an unknown roster, so it counts as no answer.

**The test.** `TestAnOperatorWithARivalChangeDoesNotTakePeersThatKnowMoreForLiars` in the simulator. The seed passes too, and the referee has no new excuse.

**Tried against it.** [The sixth attack](../attacks-on-the-fixes.md#the-sixth-on-safety) found that it missed a rescue with the version of the change that it gives up. A header whose epoch is out of the shard's reach is now excused too:
`TestAnOperatorWithAGivenUpChangeDoesNotTakeRescuedPeersForLiars`. A rescue of protocol version 2 restarts within reach, so there the operator still hangs up. By reading, it hears of the rescue by the links on which it asks for statements.

A tester of the fixes found the same on real processes, and the other way round too: the rescued operators hung up on the one that had yet to hear. A header from before the restart is now excused as well, which
`TestARescuedOperatorDoesNotTakeAPeerWithAGivenUpChangeForALiar` shows.

**The cost.** After a change of roster, a liar can put a bad signature into a pulse and keep its connection. It is charged for the signature as before.
