# The client's tests under the race detector outlasted their limit on few cores

**It is fixed.** It was a fault of the test command.

**How it showed.** A tester, a model, ran `./client` under the detector on 2.4 cores, and `go test` gave up after 20 minutes. No test had hung.

**The cause.** A profile of the whole package, on busy cores, counted 3,210 s of processor. Seven tenths were in the detector's own code. Nearly every test starts a registry, whose operators each make more than a dozen TLS connections to every peer, and those handshakes were the largest caller that the profile could name: 440 s of the 1,420 s that had a stack. So the work is real, and a limit that suits 32 cores cannot suit two.

**The fix.** `.ci/race` compiles the arithmetic of other libraries' handshakes and signatures without the detector. On every twentieth test that cut 89 s of processor to 64 s, and races that were planted on a key, a message and a signature were still reported in five runs of five.
The limit on a whole package, which only ends a run that hangs, is an hour on fewer than eight cores. Each test's own limits are unchanged.
