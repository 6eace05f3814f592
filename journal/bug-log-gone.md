# A server died when the reader of its log went away

**How it showed.** Once the pipe of standard error had broken, an operator ended by SIGPIPE at its next line. systemd takes that for a clean exit, and would not start it again.

**The cause.** Go ends a process that writes to a broken descriptor 1 or 2, unless the program has asked for the signal.

**The fix.** Every server asks for it, in `app.serve`. The lines are lost, and the server goes on. Owners' commands still end, as a pipeline expects. It costs nothing.

**The test** is the script `log-gone`, which fails without that line.

**What was tried against it.** All five servers were checked to start through `app.serve`.

**What is left.** A reader that stays but stops reading blocks whatever logs next, once the pipe is full. The operator then counts as one that is down.
