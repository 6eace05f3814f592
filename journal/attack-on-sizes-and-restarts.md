# An attack on the core's sizes, restarts and windows

Commits after 691265f4 on this page are of a branch that was not merged. Its fixes of bugs are in the registry, and its changes for speed are [set aside](../experiments/set-aside/README.md).

The attacker was a language model that had written none of this code, and had its source for about an hour. It found no lost write, second certificate, unsigned record, stale answer, early opening, steered draw or crash.
It found two limits of the links that a draw's window had outgrown. The simulator's links have no such limits, so no seed could have shown either.

## A state that no peer would take

An operator that is behind resumes from a peer's Snapshot, and took no message above 16 MiB. That bound was older than the gate, which keeps an entry for each receipt that makes envelopes due.

Four liars can give the claims of one bundle four, three, two, one and none of their good bits, so that each is due by another receipt. One of them feigns an absence, which extends the window, and all keep 2,000 made-up receipts open in every lane.
Those reports were fed to the fold's state alone, with the default window, a burst of 30,000, and 200 claims for each seat in each checkpoint. After 120 checkpoints it had 312,000 waiting entries, 94,649 tallies and **19.3 MB**.
If one honest operator is behind at that moment and the liars fall silent, the other eight need it, and no smaller state ever comes. That last step was reasoned and not run.

| Cure | Verdict |
|---|---|
| Merge a bundle's entries | It changes the order of a draw's envelopes, and the tallies alone can still pass the bound |
| Send the state in parts | A new message, and a buffer with rules of its own |
| Let a Snapshot, and nothing else, have 64 MiB | Chosen. A peer's buffers were already bounded at 128 MiB. Its other messages may have 32 MiB in place of 16, as its replies always could |

`TestTheLargestStateFitsASnapshot` works the bound out from the fold's limits, for 16 seats. `TestAnOperatorTakesTheLargestStateFromAPeer` lost its connection before the cure. The run above took 10 s, and was not kept.

## A column that its connection could not queue

A full window's shares are one message of 6.4 MB. Their connection could queue 4 MiB and one second of the lanes, which is less if those add up to under 2.2 MB/s. The default is 6.5.
A connection ends when a message is sent while too much waits, and spares follow a column at once. The recap then sends the same again.
With lanes of 2 MB/s, such a column and one small message ended 18 connections of 20, and none with a larger queue. The queue holds two full columns under any rules.

## Harsher storms

A temporary patch gave two storms in three an opening, changed or removed its rules in mid-run, held recaps back while any channel was down, slowed disks and leaps, and killed operators more often, also just after a signature. It ran 11,000 seeds on 691265f4, most of them with four seats. Three failed.

| Seeds | Failure | Cause, from the trace and the source |
|---|---|---|
| 2 | A claimant was sent a certificate whose signer had just retired. A client refuses that, so it cost time | A draw's echoes were made before they waited their turn. [The queue of results](window-end.md) has since replaced them, and checks as it sends |
| 1 | A seat's accounts had more than its allowance | The referee. The operator had resumed just before a window's end that it had already seen, and the referee excuses that only if the agreed second differs. The desk takes the lesser of the two. The referee is unchanged |

## What held on reading only

| Idea | Why it fails |
|---|---|
| Hold an honest peer's recaps back for good | All its channels go to one address, and a recap stays due until it is sent. While one of the nine connections for claims stays down, another's return brings no recap, but missing bundles are fetched |
| Leave a lookup marked as queued, so that it is never asked again | It leaves the queue with the mark only once all its callers have ended, and none joins later |
| A grant for a log that stands in the epoch before, or that is lost | The grant waits for a durable frame, and a lost memory is judged first |
| A kill between a frame's write and its sync, and later a power cut | Every start syncs the last segment before it speaks |
| Trim winners that were endorsed before the last checkpoint's frame, and then restart | Their batch is not spent, so it keeps its frames |
| Deal a spoilt hand to a holder in a window, and restart it | The gate's holders keep the first receipt binding |
| End an epoch inside a window, by `done` reports from a pause | An epoch that has reason to close begins no window |
| A report that makes the state or a frame impossible to encode | Ticks, clocks, prices and debts all stay within their fields |
| Let the ledger get ahead of a contest that is checked beside the loop | It holds only earlier blocks, and its tree and checkpoint change under one lock |
| Land an old term's checkpoint in a new term's witness | No leap begins while a filing runs |
| Make a batch's runs give a certificate that does not verify | Longer runs come first, so each is aligned |
| End a term while a window's column goes round | The last block flushes it, and after a kill or a leap the peers get a recap or the checkpoint |
| Say that an answer's checkpoint is that of a Holds which was never sent | The reader finds none, and refuses the answer |
