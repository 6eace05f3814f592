# A draw's window in slices

**The problem.** [A full window killed every operator](bugs/full-draw-exhausts-memory.md), and again at each start. Its block was already decided, so the cure had to give the same winners, lists and checkpoint as the release before.

**The options.**

| Option | Verdict |
|---|---|
| Spread a window over several blocks or checkpoints | It needs a new revision, and would not free a registry that is caught |
| Only have the check ask for more | The write-ahead log grew with each start, so no amount was enough for long |
| Keep only each envelope's key, and decrypt again whenever a record is needed | It would hold the window once. The lot needs every key before any winner is known, and the notifier, the fast path and the ledger all read the winners' records. Not built |
| **Keep the envelopes and the records, and make every other copy in slices** | Chosen |

**What went.**

| Copy | Now |
|---|---|
| Clients' envelopes, in their tickets | A ticket that waits for a draw uses its bundle's copy |
| The frame with the winners and the proofs, encoded twice | 8 MiB in a frame, and the executor waits for the next. A large buffer is let go |
| The checkpoint's pages, and their encoding | Only their hashes are kept. They are bound again, 64 at a time, as they are written |
| The winners that earlier starts had stored | A start reads one segment at a time, and keeps only their slots |
| Outcomes in connections' queues | [They wait for room](answers-that-wait.md) |
| Garbage | The collector keeps to three quarters of the machine, unless that leaves under a quarter of the live heap |

**A wrong guess.** We took the largest records for the worst window. But a price is rounded down, so envelopes of 1,999 bytes bring twice the bytes, in 400,000 claims. The check's figure is for those.

**Measured**, once each, with real processes that were shown a machine of 2 GiB, on seven busy shared cores. The figure is the most anonymous memory of any operator. To fill a window on those cores, the rows with a star used a build that allows longer windows.

| Seats | Window | 344c211f | Now |
|--:|---|--:|--:|
| 4 | The tester's script: claims of 4 kB | 2,640 to 3,796 MiB | 1,446 MiB |
| 4 | 61,496 of those, after 344c211f had been killed ten times in that draw | killed at 2,048 MiB | 1,262 MiB, and every claimant was told |
| 4* | 325,292 envelopes of almost 2,000 bytes | | 2,448 MiB, where the check asks for 4,336 |
| 13* | 45,836 of the largest records, with eight signatures, of the 50,000 that fit | | 1,421 MiB, and every claimant was told |
