# An old dated proof passed as the answer to a challenge

**Found by** a tester, a model, at 344c211f.

**How it showed.** A seller answered a challenge with a lookup of another name, and added an old dated proof of the name that it had sold. `ark verify --challenge` exited with 0.

**The cause.** The check listed the kinds of block that it forbade, and two newer kinds were missing.

**The fix.** It lists what it allows: lookups, and changes of roster.

**The cost.** None.

**The test.** `TestAChallengeIsAnsweredByNothingButLookups`.
