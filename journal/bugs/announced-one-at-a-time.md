# A mirror stayed on a forged branch if its operators announced the true one a change at a time

**It is fixed.**

**Found by** a tester, a model, that read [the follower](../../internal/follow/compare.go).

**How it showed.** A mirror held two forged changes of roster, and was connected to an operator that had yet to hear of the true two. It saw no fork when the operator did, for as long as the connection lasted. Readers judge the changes for themselves.

**The cause.** One change does not shake a branch of two, and the second means nothing without the first. So the mirror refused each announcement. But it counted both as shown, and from then on asked only for later ones.

**The fix.** A list that is refused does not count as shown, so the next request brings the changes together.

**The test.** `TestASourceShowsUpAForgedBranchAfterALaggardHasAnnouncedTheTrueOne`.
