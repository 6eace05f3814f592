# A Go program trusted retired keys again after a restart

**It is fixed.**

**How it showed.** A program that gave `Dial` only its genesis file heard of a change of roster, restarted, and took a certificate of the retired key for good.

**The cause.** `Config.Memory` [had no default](../safe-defaults.md#retired-keys-were-trusted-again), so the careless call was the unsafe one.

**The fix.** The default is the home of the `ark` command. Nothing is written there until the roster changes, and a client that cannot use the directory goes on without it, so no container fails. A damaged file still stops `Dial`.
The user's cache directory was the other choice, and is emptied without asking. The command and the lab give `client.NoMemory`: the first stores the changes itself, and the second's clients stand for separate machines.

**What is left.** A process with no lasting home forgets, as a new machine does. Python remembers only with `memory`.

**The test.** `TestAProgramRemembersTheRostersByDefault`.
