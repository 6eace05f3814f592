# After a failed sync and a restart, a server relied on bytes that its disk had never stored

**It is fixed.**

**Found by** a tester, a model, with ext4 on a thin volume whose pool was full for a moment.

**How it showed.** An operator's sync failed, so it exited, and its unit started it again. It was then in the certificates of 200 saved updates, of which 198 were in no file on its disk.

**The cause.** Linux keeps the bytes of a failed sync in its cache, and marks them clean. The next process read them, synced the file with no error, and took them for durable.

**The fix.** `disk.File.Reload` has the system drop its cache of a file's end, so that a start sees what a power cut would have left. Every store could already recover from that.

| Store | What is reloaded |
|---|---|
| The write-ahead log | its last segment, before the keep or the note in memory is compared with it |
| The ledger, at operators, mirrors and gateways | the pages beyond the stored checkpoint. A process whose sync fails also reloads the whole file, since it may have been mending an old page |
| The keep, checkpoints, images and owners' loose files | nothing: each is a new file, which gets its name only once it has been synced |
| An owner's `files.db` | all of it, after a commit that the system has failed, and before a process first writes |
| The EPP store | nothing: a failed sync ends the process, and Pebble writes what it replays to new files before it opens |

That alone cost the tester's operator its memory, since its volume gave errors for the blocks that it had never stored, and the log took those for damage. So a start also cuts off damage that lies wholly beyond the note in memory.

| Other cure | Why not |
|---|---|
| Note the failure for the next start | The process may be killed first, and the disk may not take the note |
| Write the bytes again in place | ext4 may still count their blocks as unwritten, and read them as zeros |
| Copy them to a new file | The keep knows the log by its files' births, and the ledger is too large |

**The cost.** A start reads the log's last segment, and up to 8 MiB more than the ledger's end, from the disk. A command that writes to `files.db` finds it uncached. No format changes.

**What is left.** The system keeps a page that another process has mapped. After a boot there is no note, so a failed write that reads as an error counts as damage. Other systems than Linux are not asked to drop anything.

**The tests.** `TestFramesThatAreFoundAfterAFailedSyncOutlastAPowerCut` and `TestACheckpointThatIsStoredAfterAFailedSyncOutlastsAPowerCut`, on the simulated disk, whose lost syncs behave as Linux's do. `TestWhatIsSignedAfterAFailedSyncOutlastsAPowerCut` has whole operators, and `TestOnlyDamageBeyondTheNoteInMemoryIsCutOff` the cut. No test gives `files.db` this fault, since that takes a loop device.
