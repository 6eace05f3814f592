# Late replies to one download counted for the next

**How it showed.** A reader who attacked [the fix for earlier-servers-counted](earlier-servers-counted.md) found it, in a test of the fetcher alone. A late page is asked of five peers, and the first reply ends the download.
The other replies were read during the next download, so a peer counted as having served a bait that nobody had. With five such peers, a bait that liars trickle would hold an operator for 20 s, and not 10.

**The cause.** Any good reply marked its peer, whichever target it had been asked for.

**The fix.** A reply counts only if it was for a target with at least as many pages as the present one. Its pages are used either way. That costs nothing.

**The test.** `TestLateRepliesToAnEarlierDownloadDoNotCountForABait`.

**Tried against it.** Only by its author, by reading. Nothing else counts the peers that have served.
