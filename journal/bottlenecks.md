# Bottlenecks on one machine

The aim: `landrush.json` at its full rate, with 13 operators, their liars, the delays and the load all on 32 cores. Figures are for
its two heavy phases, cut to 6 or 8 s each. "Quiet" is a 32-vCPU AMD EPYC virtual machine that ran nothing else, three runs of each
commit in turn; its host's other tenants still moved results by a factor of two from one hour to the next, so compare within a row only.

| Before → after | Scale | Headline p99 in ms, each run | What changed |
|---|---|---|---|
| 7a9a2b4 → 590485a | 0.6 | 7012, 27132, 660 → 610, 549, 537 | 1 |
| 590485a → 577e5d9 | 1 | 11600, 7995, 9568 → 786, 729, 963 | 2 |
| 577e5d9 → 78c005e | 1 | 3867, 4981, 5603 → 1376, 1909, 991 | 3 |

In every run with a p99 of seconds, a large share of the claims was refused as well. The final commit is in
[the first design's figures](reports/first-design.md).

## 1. Repair traffic, and the fixed cost of batches

Being late made more work: [overload.md](overload.md). And 13 operators spent 11 cores on almost no load, signing and waking:
[batching.md](batching.md).

## 2. A microsecond for each vote

`hearBatch` took 2.9 s for 2.4 million entries, none of it arithmetic. Each entry missed the cache in the map of slots, again in the
slot, and again in the timer heap, and each miss walked two sets of page tables.

- Operators hear of writes in the runs in which clients sent them, so the slot after the last one is nearly always the next. The map
  is now the fallback.
- Most entries cannot move a slot, and no longer step it.
- Timers are never moved, and the heap holds their times.
- The heap has huge pages.

It fell to about 0.45 µs. We did not measure the four apart.

## 3. Signatures

An owner's signature is checked 13 times, a quarter of all CPU. A claim that five operators have named has been checked by an honest
one, so an operator that is behind now skips it. That took the share from 28% to 20% in an overloaded run, and does nearly nothing
in a healthy one, which is right: it is relief, not a saving.

We wanted more, by holding every check back until the votes came. It cannot work: if all wait, the first five votes come later by
just as much. Updates are always checked by everyone, so that five liars still cannot forge one.

## 4. The first touch of memory

After all that, the shared Xeon still failed in most runs at full rate, with 4 of its 32 cores idle and no function above 3%. The
profile blamed `memclr`, `memmove` and the collector, so we cut allocations, for little gain. The clue was that a run which survived
its first three seconds got better.

A ten-line test gave the answer. Writing a gigabyte of fresh memory took **2.5 s**, and writing it again 0.11 s: the virtual
machine's host backs memory only when it is first touched. Fourteen processes each grew by most of a gigabyte as the rush began,
which is 30 core-seconds, in stalls of 5 ms. That tipped them into overload, and overload needs more memory.

An operator now takes that memory when it starts (`reserve_mib`). The next run had a p99 of **582 ms** and refused nothing; the one
before it had 2,851 ms and refused 45,421 claims. It costs a gigabyte, and 2.5 s at each start.

## Small things, not measured apart

Receive buffers are reused. The tree is walked for a whole message of claims at once. A busy operator does not read the batches of
convicted liars while it has a quorum without them. The load signs its claims before the run, which frees 0.8 of a core that real
owners would not take from the operators.

## Tried, and no help

- Four threads for each process instead of eight: no difference beyond the noise.
- More headroom for the collector, before 4 was known: no gain that we could see.

## What is left

Of an operator's 1.5 cores at full rate: signatures of owners 29%, hashing peers' batches 10%, counting votes 9%, the kernel and the
scheduler 10%, lookups 7%. Only a faster Ed25519 would change much; AVX-512 IFMA is said to triple it, and no Go library that we know
has it.
