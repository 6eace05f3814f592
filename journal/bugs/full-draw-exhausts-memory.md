# A full draw had every operator killed for lack of memory, again at each start

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** One address entered about 90,000 claims of 4 kB in one window, within every limit. At the window's end each operator passed the memory that `ark operator check` asks for. Each restarted, met the same block, and died again.

**The cause.** A window is bounded in units of price, and the check knew nothing of it. Its bytes were held up to seven times: in bundles, in clients' tickets, as records, twice on the way into the write-ahead log, and twice on the way into the ledger. Each start stored the winners again, and the next read them all back. The collector's headroom came on top, whatever the machine had.

**The fix.** [A window is now held twice](../draws-in-slices.md), as envelopes and as records. All else goes in slices, and the check counts the window. No rule or format has changed.

**The cost.** The check asks for up to 2.2 GiB more while the roster has draws. A draw waits for one sync of the disk for each 8 MiB of winners.

**The script** takes its limit from the check, which now makes it easy. Before the check was changed, the draw took 1,446 MiB where 2,304 were allowed.

**The tests.** `TestAWindowIsStoredInSlices` in internal/core/executor, `TestAStartKeepsOnlyTheSlotsOfItsWinners` in internal/core/signer, `TestALargeCheckpointIsHeldAndWrittenInSlices` in internal/store/ledger, `TestGarbageDoesNotOutgrowTheMachine` in internal/headroom, and `TestTheCheckAsksForAWindowsMemoryWhileThereAreDraws` in internal/server/fitness.
