# A server died when the reader of its log went away

**Found by** the review of d98578b, in its part on the runbook.

**How it showed.** Once the pipe of standard error had broken, an operator ended by SIGPIPE at its next line. systemd takes that for a clean exit, and would not start it again.

**The cause.** Go ends a process that writes to a broken descriptor 1 or 2, unless the program has asked for the signal.

**The fix.** Every server asks for it, in `app.serve`. The lines are lost, and the server goes on. Owners' commands still end, as a pipeline expects. It costs nothing.

**The test** is the script `log-gone`, which fails without that line.

**What was tried against it.** All five servers were checked to start through `app.serve`.

**An independent attempt to break it** reproduced what the fix had left: beside a reader that stays but has stalled, an operator neither served nor stopped on SIGTERM. One log service could so have stopped every operator that used it.
Output now goes through [a spool](../../internal/cli/spool/spool.go) of 1 MiB, beyond which lines are dropped and counted, and an exit waits 5 s for it at most. The test is the script `log-stalled`. The cost is that a process which is killed loses the lines that still wait.

**What is left.** The trace of a panic is written by Go itself, and does wait for a stalled reader. So does `ark dev`.
