# A server whose log nobody read seemed not to end on SIGTERM

**It is no bug.** A tester, a model, reported it of `ark dns` and `ark mirror`, with standard error on a full pipe.

At 691265f4 both ended within 6 s of the signal, in one run each. An ending server gives its reader five seconds to take its last lines, and then goes.

The spooling began only once a server had been set up, so an earlier warning could have held up its start. It begins before the first line.

**The test.** cmd/ark/testdata/hangup.txtar fills the pipe, and demands that the server ends.
