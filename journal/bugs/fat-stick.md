# No new file could be written to a FAT stick

**Found by** the review of d98578b, as a lead.

**How it showed.** It was read from the code. Drafts, seat files and surveys travel on USB sticks, and `files.Create` failed wherever there are no hard links.

**The cause.** It gave the finished file its name by a hard link, which never overwrites.

**The fix.** If the link fails for any reason but that the name is taken, it takes the name with an empty file, and renames the finished one over that. A failure to set permissions is no longer an error.

**The test.** `TestAFileIsCreatedWhereThereAreNoHardLinks` has the link fail as it does on FAT. No real stick has been tried.

**The cost.** On such a file system, a crash can leave an empty file.
