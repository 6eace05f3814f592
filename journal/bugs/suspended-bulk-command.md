# A suspended bulk command held up the other commands of its home

**It is fixed.** It came with [the bulk commands](../bulk.md), and was never released.

**How it showed.** After Ctrl-Z in `ark bulk`, another command with the same home waited for 30 seconds at each read of `packed/files.db`, and then failed. A suspended `ark list` held up a bulk write in the same way.

**The cause.** bbolt locks its file for as long as a process has it open. A lease ends that after 100 ms, but only in a process that runs.

| Cure | Verdict, on paper |
|---|---|
| Catch SIGTSTP, close the file, and then stop | It misses SIGSTOP and a debugger. A Go program can then stop itself only with a signal that an orphaned job cannot ignore. |
| Read without the lock, or from a private copy, and check that the header has not changed | It is sound, but does nothing for a second writer. |
| An append-only file for each process | It is another format, with an index and a compactor of our own. |
| **Abandon the file** | Chosen. One rule covers readers, writers and every way of stopping. |

**The fix.** A process that has waited for five seconds marks the file, copies it, and goes on in the copy. Every transaction looks for the mark before it begins, and a write looks again before it counts. So the sleeper finds the mark when it wakes, and repeats its write in the copy.
A holder that was only slow is treated alike, which costs a copy and nothing else. Commits are cut to 100,000 names, so that a large one is not taken for a stall.

**What is left.** The first command waits for five seconds and the copy, which needs as much disk again for a moment. A write to a name that the suspended command has under way waits for its turn, as it does behind an open `ark edit`.

**The tests.** `TestAHomeCanBeReadWhileAWriterIsSuspended`, and those in `generation_test.go`.
