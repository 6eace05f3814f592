# A claim of a released name from the page never entered its draw

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The page lost 12 of 12 races to a later `ark claim`.

**The cause.** Its claim of version 1 waited out the window, and only then showed the release. [That had been fixed only in Go](released-name-misses-its-draw.md).

**The fix.** During draws, the JavaScript client reads the name privately beside such a claim. A release ends the call at once with a `ReleasedError`, and the page asks whether to claim the name.

The page later won only 2 of 12 such races. In 60 more, one at a time, with Chromium and the 13 operators of `ark dev`, it won 33. The loser was shown a lot in 59.

**The cost.** One private lookup for each claim during draws.

**What is left.** Over plain HTTP a browser has six connections to a host, so with many tabs claiming at once the lookup waits behind their claims.

**Since then** [a claim links to no release](../claims-without-a-link.md), so it enters the draw with no lookup. The test is `TestThePageEntersADrawForAReleasedNameWithNoLookAtIt` in internal/gateway/web.
