# The race detector crashed by chance in tests on a simulated clock

**Who found it** is not recorded.

**How it showed.** In two of four full runs, `go test -race -short ./client/...` died inside the detector: once with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`, and once with a dump of registers.
No test had failed, and no race was reported. Leaving out the newest test did not help.

**The cause** is in Go 1.26's runtime, in `unlockAndRun` of `time.go`, and looks like [golang/go#78156](https://github.com/golang/go/issues/78156). The detector keeps a context for each thread of execution, and does not lock it.
A real timer fires in the context of its processor. All timers of a `testing/synctest` bubble fire in one context, the bubble's. That is sound for timers that wait in the bubble's heap, since one goroutine fires them in turn.
But a timer that is due at once is fired by the goroutine that sets it or waits for it, on any thread. The client's tests fire about 1,150 such timers in a run.

**That this is what crashed them** is shown by the dump alone, since one full and several partial runs of those tests on 6 cores did not crash as they had on 32. The dump has the instruction (`SlotLock+0x49`), the depth of the stack and the zeroed registers
of a small test that crashes in `maybeRunChan`. Crashes of that test on other paths have other depths. A runtime that counted saw two threads in one bubble's context once in our tests, and saw no other context misused in a full run.

**The fix.** `make test-race` builds through [.ci/race](../../.ci/race), which changes two conditions in a copy of that file and hands it to `go test -overlay`. A timer outside the heap then fires in its processor's context, as real ones do.
No two threads can share a context, in any package. No test changed, none is left out, and the installed Go and the programs that we ship are untouched.

**The test** is `TestManyGoroutinesMayFireSimulatedTimersAtOnce`, which `make test-race` runs first. With Go 1.26.8, on 6 cores:

| Under the detector | Plain Go | With `.ci/race` |
|---|--:|--:|
| that test crashes | 50 of 50 | 0 of 50 |
| a race planted between two goroutines of a bubble is reported | 4 of 4 | 10 of 10 |

The 50 crashes were 37 failed checks at line 346, 2 at line 282, and 11 segmentation faults. Timers that are not yet due crashed none of 4 runs. Go's own short tests of `time`, `context` and both `synctest` packages pass with the change.

**The alternative** was `GOMAXPROCS=1`, which also crashed none of 8 runs and still reported the planted race. But real-clock tests share a process with the simulated ones, so each test would need a process of its own.
And code that starts a goroutine for each core would have started none for the detector to watch.

**Without the detector** that context is not used. [golang/go#76052](https://github.com/golang/go/issues/76052) reports a hang in `Timer.Reset` under Go 1.25. By reading, `Reset` fires a simulated timer with a channel only if another goroutine is waiting on it,
and 1.26.8 first releases the lock that firing needs. Three small tests of that case did not hang, and our channel timers are reset only by the goroutine that waits on them.

**The cost, and what is left.** A plain `go test -race` can still crash: use `.ci/race` in its place. Go refuses an overlay on a toolchain that it has downloaded into its module cache, so `make test-race` needs Go 1.26 to be installed.
The script says so, and it also stops if another release of Go no longer has the two conditions.
