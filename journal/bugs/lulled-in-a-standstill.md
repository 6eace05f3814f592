# Liars could hold up a chosen update for as long as the log stood still

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator, with the log stopped, an owner sent an update to a liar first. It had no outcome in 60 s, although it went to every honest seat too.

**The cause.** The liars showed it in two bundles, and marked both good but not first. A seat that had heard nine good bits relied on that bundle until the log had taken its own receipt. But an early endorsement needs nine firsts.

**The fix.** For a client's update, a seat relies on a peer's bundle for only 700 ms from its own receipt. While an epoch is closing it waits as before, since the update may need the log anyway.

**The test.** `TestAttackByLullingEverySeatOfAnUpdateWhileTheLogStandsStill` in the simulator, with a mutation.

**The cost.** An update that is slow, and that its client has sent to several seats, is bundled by each of them sooner.
