# A suspended bulk command holds up the other commands of its home

**It is open.** It costs time, and loses nothing.

**How it shows.** After Ctrl-Z in `ark bulk`, another command with the same home waits for 30 seconds at each read of `packed/files.db`. One that needs the file then fails, and names it.

**The cause.** bbolt locks its file for as long as a writer has it open. [A lease](../bulk.md) ends that after 100 ms, but only in a process that runs.

**Cures that were considered.** To catch SIGTSTP, close the file and then stop would miss SIGSTOP, and a Go program can then stop itself only with a signal that an orphaned job cannot ignore. To read without the lock is unsafe, since the writer may wake and reuse the pages. An append-only file for each process would need no lock, and is another format.

**The test.** `TestAHomeCanBeReadWhileAWriterIsSuspended`.
