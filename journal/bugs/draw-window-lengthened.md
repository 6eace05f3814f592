# The test of a change of roster during draws had been given a longer window

**It is fixed.** It was a fault of the tests. A tester, a model, traced it.

**How it showed.** The test failed in about one run of sixty, and its window was lengthened.

**The cause.** The harness ran each founder before the next one's port was open. In 5 starts of 300 a founder missed checkpoint 1, and its rejoin took most of the window.

**The fix.** The harness opens every port first, and 600 starts of 600 were then prompt. The test has its first form again.

**The test.** `TestAChangeOfRosterOutlastsAWindow`.
