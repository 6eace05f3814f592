# In the home of `ark updates`, `ark watch` was silent about a change made elsewhere

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A thief changed the name between two dynamic updates, and the watch reported nothing.

**The cause.** The watch begins at the first gap in the home's certificates. [The fix that keeps what an update has read](updates-leaves-a-gap-in-its-own-home.md) filled that gap.

**The fix.** Such a certificate is kept as `N.read.cert`, which only the watch passes over.

**The cost.** None. At first [the guard missed that file too](give-up-misses-a-read-version.md).

**The test.** `TestAVersionThatWasOnlyReadIsWatchedAndCanBeSubmittedAgain` in internal/cli/read.
