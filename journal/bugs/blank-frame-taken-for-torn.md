# A synced frame that a power cut had blanked passed for a torn write

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** By reading, and then in the test. After a truthful vouch the operator would vote without that frame.

**The cause.** Only the keep's note tells the two apart, and the same power cut could lose that note, which was not synced.

**The fix.** The note is synced before anybody is told of the frame. So each vote waits for two syncs, and the keep needs as quick a disk as the data. On a busy virtual machine with both on one disk, 300 small frames took a median of 0.28 ms without the second sync, and 0.47 ms with it; the p99 went from 1.0 to 2.3 ms. To sync both at once would let the note get ahead of the log, and accuse a sound disk.

**The test.** `TestAPowerCutThatBlanksASyncedFrameDoesNotTakeTheGuardsNoteOfIt`.
