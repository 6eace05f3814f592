# Four liars could take turns to keep one page, for up to 80 s

**Found by** [a reader who attacked catching up](../attacks-on-the-fixes.md#on-catching-up).

**How it showed.** On the simulated clock, four liars in the nearest seats served true pages late. A fetcher that had just started took up to 6.6 s for one page, which is longer than [an epoch waits](baited-out-of-every-epoch.md) for an operator.
One that remembered the honest peers' times from a full link took 80 s.

**The cause.** A late range went to one more peer at a time, the quickest first, and liars can seem the quickest. Each had three times the median time, which was the liars' own if only they had served, and could be 20 s after a long download.

**The fix.** If no page has come for 1 s, the first missing range is asked of five idle peers at once, one of whom is honest. That wait doubles each time within one download, since the cause may be a narrow link.

**The tests.** `TestFourSlowLiarsCannotHoldUpAPage` and `TestSlowLiarsCannotUseThePatienceOfALongDownload` demand 2 s.

**The cost.** Up to 5 MiB for each such lull. On a link of 1 MB/s, 151 MB take 153 s, where they took 151.

**Tried against it.** In 750 downloads of 4 kB to 16 MB, the liars let one reply through every 0.2 to 4 s, and in half of them every honest peer had just been made to fail. The slowest took 2.3 s.
Keeping liars out of the median as well was tried, and dropped: it made that narrow link take 180 s. A second reader found no way round it, by reading alone.

**What is left.** The fetcher and the ending of epochs have been attacked apart, and not together.
