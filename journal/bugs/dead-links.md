# A partition went on for half a minute after it had healed

**Found by** the review of d98578b, in its check of the promises on real processes, and also in its part on progress.

**How it showed.** After a partition of 240 s, claims waited 18 s more, and 261 of the next 300 lookups were refused.

**The cause.** Nothing closed a connection on which nothing was acknowledged. TCP's retries had come to be up to 120 s apart, while a new connection would have worked at once.

**The fix.** Every connection sets `TCP_USER_TIMEOUT` to 10 s, and is dialled again when it ends.

**The test.** `TestAConnectionThatNothingGetsThroughIsGivenUp`, which takes those 10 s, since the clock is the kernel's.

**The cost.** A peer that reads nothing for 10 s loses its connection, where it had 20 s.

**Tried against it,** by reading. The option is set on both ends, and on every kind of connection, since all pass through one handshake. An end that has nothing to send relies on keep-alives, which the same limit governs.

**An independent attack.** It read how the client takes the end of a connection: its writes and lookups turn to other servers at once. Nothing was run.

**What is left.** It is set on Linux only, where the servers run. A client elsewhere leaves a silent server for others, and its old connection lingers.
