# An EPP create of a name that somebody else had released was billed twice.

**It is fixed.** It was found by a tester, a model.

**How it showed.** The sponsor's statement rose by two claims, and by one for a name that had never been claimed.

**The cause.** A create makes no lookup, so it sent version 1, lost to the first claim, and then sent the right version.

**The fix.** Where claims are rationed, the gateway stores each release that the feed shows, and looks such a name up first. A create that overtakes the feed, as within a few seconds of the release, still costs two claims. A private lookup before every create would end that, at 15 kB and a round trip each in a landrush.

**The test.** `TestACreateOfANameThatAStrangerHasReleasedIsOneClaim`.
