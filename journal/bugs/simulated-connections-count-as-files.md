# Simulated tests failed at random on a machine with many cores

**It is fixed.**

**Found by** a model, in two runs of the client's tests on 17 cores.

**How it showed.** A different test failed each time, because servers hung up on new connections before the handshake.

**The cause.** The gates of one process share its limit on open files, and counted connections in memory against it. The registries that ran side by side had more of those between them than the 18,976 that a limit of 20,000 allows. One run turned away over 4,500 connections. No real server was affected.

**The fix.** [Only sockets count](../../internal/net/admit/files.go) towards what the gates share.

**The test.** `TestAConnectionInMemoryNeedsNoFile`.
