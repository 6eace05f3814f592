# An operator that is killed twice while it rejoins may need a person

**It is fixed.** It was what was left of [own-grant-forgotten](own-grant-forgotten.md).

**How it shows.** An operator asks to rejoin, and is killed before the grant. Its next run asks again, and is killed while that request waits in a checkpoint, where four liars can keep it. That kill must come in the few seconds before the operator votes from its disk. The third run sees a grant that is later than its log, and no nonce for it, so a spare machine may have had it.
If the liars fall silent, nothing is saved until somebody runs `ark operator vouch` on it. No write is lost.

**The cause.** The fold keeps one nonce for each seat, and only the second run's memory knew that the granted one was of this boot.

| Cure | Verdict |
|---|---|
| The fold keeps the granted nonce beside the waiting one | Built, for the four bytes that name the boot. The run's own memory of its grant has gone |
| A nonce names the boot only if the last grant was of that boot too | Not tried. A waiting request would then speak for the grant before it, but the nonce is drawn before the state is seen |

**The test.** `TestAttackOnAnOperatorThatIsKilledTwiceAsItRejoins`.
