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

**Measured**, once each, with real processes that were shown a machine of 2 GiB. The figure is the most anonymous memory of any operator. With these rules the check now asks for 4,336 MiB among four seats, and 4,561 among 13.

Thirteen seats and 52 clients shared 32 cores of an AMD EPYC, with a window of 60 checkpoints and a deadline of 60 s for each call:

| Window | 344c211f | Now | Claimants |
|---|--:|--:|---|
| Full: 50,000 of the largest records, with eight signatures | 3,421 MiB | 1,479 MiB | All were told, by 70 s before and by 50 s now |
| About 368,000 small claims | 2,583 MiB | 1,635 MiB | All were told, by 48 s before and by 56 s now |
| About 357,000 envelopes of almost 2,000 bytes | 6,588 MiB | 2,589 MiB | The cores were full. By 80 s, 139,000 were told before and 304,000 now; 187,000 and 20,000 had passed their deadlines |

Four seats, on seven busy shared cores:

| Window | 344c211f | Now |
|---|--:|--:|
| The tester's script: claims of 4 kB | 2,640 to 3,796 MiB | 1,446 MiB |
| 61,496 of those, after 344c211f had been killed ten times in that draw | killed at 2,048 MiB | 1,262 MiB, and every claimant was told |
| Full, and the worst: 399,774 envelopes of almost 2,000 bytes, on a build that allows a window long enough for those cores | not run | 2,819 MiB, and every claimant was told |
