# An operator that was killed as it rejoined waited for up to a minute

**Found by** the review of d98578b, which reproduced it from a weakness that the project had already admitted.

**How it showed.** A wiped operator lost its power just after asking to rejoin. It took 19 s to return in the simulator, and 57 s on real processes whose checkpoints were slow. Once every restart was a rejoin, a second blackout stopped fresh lookups for 20 s.

**The cause.** The log granted the dead run's nonce, and a seat could rejoin only once in `rejoin_checkpoints`. Storing the nonce would have let an old disk use its grant again.

**The fix.** A seat may rejoin three times in quick succession, and then at the old pace. The nonce is still never stored.

**The tests.** `TestAnOperatorThatIsKilledWhileItRejoinsIsSoonBack`, also with checkpoints 3 s apart, and `TestFreshLookupsSoonReturnAfterEachOfThreeBlackoutsInARow` in the simulator.

**The cost.** It changes the fold, so the protocol is now version 3, and an upgrade stops all operators at once. The two rules agree on any log in which no seat has rejoined in the last `rejoin_checkpoints`, which is why the guide has you wait for that. Four liars can end twelve epochs in a row, where they could end four, but no more in the long run.

**Tried against it.** A second reader restarted or wiped one of 13 operators two to six times, each time as its grant came. It was back in 1.6 s after two or three, and in 15 to 18 s after four to six. In 200 random runs of the simulator, mostly of four seats, with 685 blackouts and 2,618 kills of unproven operators, nothing gave.

**What is left.** A seat that restarts more often than that still waits its turn.

**Since then** [a rejoin ends one seat's life](../lives.md) and no epoch, so rejoins are not rationed. The ration applies only to blocks that earlier releases decided: `TestInLegacyBlocksASeatRejoinsThriceAtOnceAndThenAtThePaceOfTheRules`.
