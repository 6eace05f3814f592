# A name with rival updates cannot be read while the log stands still

**It is open, and no safe fix exists.** Nothing is lost, and no answer is wrong. It breaches P42, which says that lookups go on while the leader is replaced.

**Found by** [the check of the promises](../wide-check.md), on real processes with seed 10101.

**How it showed.** In the plan `leaks`, three leaders in a row could not be reached, and the log stood still for 4.9 s. The owners of two names sent rival updates meanwhile. Of 238 lookups, the 11 that took over a second were all of those names.
Nine were answered when the log moved, and two by DNS were refused after 2 s. Nobody lied.

**The cause.** Some operators endorse the first update early, and the others mark its rival first, and so may not. With five to eight endorsements there is no certificate to show, and no nine operators can vouch for the version before.

**Why no answer is safe.** Four of those who say that they have not endorsed the update may be liars who have. It is then certified, its owner may have been told so, and the version before is stale. If they are honest, the rival may yet win.
The reader sees the same in both cases, and only the log can settle it. [Endorsing by bundle](../endorsing-by-bundle.md) changes nothing in that.

**The test.** `TestANameWithRivalUpdatesIsReadWhileTheLogStandsStill` in the simulator is expected to fail. It passes if the log moves.

**Left alone.** The plan's cut between the thief's hosts and the true operators also parts nine newcomers from the other four, which is why those leaders were lost. That was not meant, but it is a fair fault, so the plan is unchanged, and can fail again with another seed.
