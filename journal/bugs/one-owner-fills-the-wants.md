# One owner could keep a mirror from showing names that had just been updated

**Found by** a tester, by reading the cure of [invented-prefixes](invented-prefixes.md).

**How it showed.** A mirror waits for at most 256 certificates on each seat's word. While the log stood still, one address asked for 1,074 names of its own, whose updates four seats had endorsed and whose certificates did not come. Another reader's lookup of a name that had just been updated was then refused. Thirteen seats would take 3,328 such names.

That was shown with real servers in one process, by keeping those certificates from the mirror. An attempt to get there with rival updates alone failed: only 70 of its 300 names drew exceptions, and all of those were certified. So it is not known whether an owner can do it without liars.

**The cause.** All sources shared those places.

**The fix.** A source that holds fewer than four of a seat's places is served from 256 more.

**The test.** `TestOneOwnersUndecidedUpdatesDoNotKeepAnotherNameFromBeingRead`.

**The cost.** A liar's invented exceptions can cost a mirror twice as many requests for certificates.

**What is left.** A mob of 64 addresses that owns such names can fill the further places too, and the callers of one gateway are one source. The bound of 4,096 certified records that the ledger lacks is still shared by all.
