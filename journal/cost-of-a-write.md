# The cost of a write

## The problem

    arklab bench workloads/landrush.json --wan wan.json --trusted 0.0.0.0/0 --history-share 0.01

On 32 cores the redesign had a headline of [9.4 s](old-against-new.md), where the design before had 0.76 s. The aim was to hold this load
with a third of the machine idle, at 50 µs and 7 kB a write. **That aim is missed.** The second phase, of 20,000 different names a second, now holds.
The third, with 3,300 races a second, still tips into overload, and 1 to 3% of all claims are then refused.

Each of these comparisons had a fresh virtual machine with 32 vCPUs (AMD EPYC), on a host with other tenants. The two commits ran in turn, three times each.
Figures are medians, with the range. f409fe9 also has all else that changed meanwhile, such as pledges and earlier refusals.
[Every run](reports/redesign/landrush-1-cost.txt) is kept, with an earlier comparison that was worse.

| p99 in ms, unless marked | 764b7f5 | f409fe9 |
|---|---|---|
| **headline** | 9,896 (6,717–15,925) | **void**: 3,080 (2,916–3,457) |
| claims refused, of a million | 0 | **10,666 (9,869–29,987)** |
| phase 1, uncontested, p50 | 975 (967–979) | 983 (983–983) |
| phase 2, uncontested | 6,128 (5,800–15,663) | 1,188 (1,163–1,237) |
| phase 2, lookup | 1,958 (1,614–2,327) | 338 (328–348) |
| phase 3, uncontested | 9,896 (6,717–15,925) | 3,080 (2,916–3,457) |
| phase 3, lookup | 1,286 (1,122–1,761) | 414 (408–449) |
| cores busy, operators | 21.7 (21.1–22.0) | 20.0 (19.8–20.1) |
| cores busy, load | 5.8 (5.5–6.0) | 4.8 (4.7–4.9) |
| an operator's CPU for a write, µs | 88 (85–90) | 82 (81–82) |
| between operators for a write, kB | 7.5 (6.9–7.6) | **8.9 (8.9–9.0)** |
| names stolen, in each run | 7, 0, 0 | 0, 0, 0 |

With `--liar none`, one run held everything: a headline of 1,196 ms, none refused, 75 µs and 6.8 kB a write. Bundles carried 714,000 records for 610,000 slots
and 1,010,000 writes, rivals in races included.

## What limited it

We had blamed a full machine. But five cores were idle, and every operator's **loop** was busy all the time. Late bundles then made the backups step in, who
bundled about as many records as the first seats or more, and each record was heard 1.4 times. The loop had no dear function. It waited for memory: a slot is touched by
some 25 entries, spread over 300 ms, and has left the cache before each.

The steps were measured by single runs, most of them of the heavy phases cut to 15 s, so small differences mean nothing. The loop's CPU is that of a central seat,
at 0.35 of the load on 16 cores of a busy machine, for each slot. Its time is that of the same seat on the 32 cores, at 0.7 of the load, for each record.

| Step | Loop's CPU | Loop's time | At the full rate |
|---|---|---|---|
| 0. Before | | | phase 2 has a p99 of 3.3 to 7.0 s |
| 1. Fewer messages: bundles every 20 ms and not 8, with the notices in the same write; batches every 18 and not 12 | | 46 µs | no change beyond the noise |
| 2. Clients gather for 6 ms and not 1. A run's slots are read ahead together | 41 µs | 43 µs | 2.9 to 3.3 s; the load needs 0.8 cores less |
| 3. Certificates are made and encoded beside the loop. A [sieve](../internal/store/tree/sieve.go) spares a free name its walk down the tree. Sightings are read ahead | 32 µs | 36 µs | after a warm start, 1.2 to 2.6 s |
| 4. The lab gives a server 3 threads and not 8. A draft is hashed on half of them | | | phase 2 holds; phase 3 tipped in 2 runs of 3 |
| 5. A backup that is behind waits up to 250 ms longer | | | 4 s of phase 3 held in 3 runs of 3, two of them at 1.1 of the load |
| 6. A race is stepped only for entries that can move it | | | not measured apart |

Steps 1 and 2 cost a typical claim about 10 ms. Step 4 changes the lab, and not what operators run; with 3 threads and step 1 alone the load still collapsed.
Step 5 costs a claim whose first seat lies up to 250 ms, and only while its backups are behind.

At 32 µs a slot, one loop ends at some 30,000 claims a second. **80,000 need the loop's work to be divided**, or votes to be counted by the bundle and not by the slot.

## What is left

At 0.35 of the load an operator's CPU went to the loop (22%), owners' signatures (19%), system calls (11%), operators' signatures (7%), the scheduler (6%) and its mirror (6%).
The first phase, which decides only 5,500 slots a second, already takes 1.45 of a central seat's 1.9 cores, and a tenth of the load takes 10 or 11 cores in all. Much of the cost is in waking up,
for some 3,000 messages a second, and no cheaper write will cure that.

- **The third phase is on the edge.** Two races in three split, and go to round 1. Whether it holds depends on the host's other tenants, and perhaps on whether liars stall a checkpoint, after which the next lists 65,000 slots at once.
- **Pledges** are sent for races that are doing well, and cost 1 to 2 kB a write. Without them one run still tipped. So did one with a single job of checks and a looser intake. With all three changes
  one run held, at 1,786 ms. That was too little to go by. On [separate machines](siege.md#the-machines), with 10 s of that phase, 24% of its lone claims were refused; with no pledges in races 7% and 10%;
  and with a looser intake as well 14% and 15%. So only the first was kept (f457246). The loop is still full there, and at 0.8 of the rate the phase holds (1,622 ms; 2 of the load's 13 parts reported). Its profile is flat:
  a race of three costs the loop about as much as four or five lone claims. **On one machine it gained nothing that three alternating runs could show**: 3,654 ms (3,310 to 3,785) before and 3,506 (3,129 to 3,998) after,
  with 1.4 to 5.6% and 1.2 to 4.6% of all claims refused. In one run of each the second phase slipped too, to 2.1 and 3.0 s.
- **Owners' signatures** take 23 to 27 µs each. Far operators could wait for the word of five, at the price of later votes. We found no well-kept Go library that uses AVX-512 IFMA.
- **Five seats send each certificate.** We kept that, since the copies are what hides a lost packet.
- Drafts are not compressed. They are about 0.4 kB of a write.

## Wrong guesses

- That fewer, larger messages would be enough. Counted alone they changed nothing at the full rate.
- That the kernel's preempting of the loop mattered. Under `SCHED_BATCH` its time was the same.
- That pledges alone overloaded the third phase.

## Counting by the bundle

On separate machines the loop's profile was still all waits for memory: Go maps were a fifth of it, at three waits for each lookup. Five changes followed (a74dea1 to 36389bf).

| Change | Why |
|---|---|
| A lone slot is lulled: its votes are counted in the bundle, and heard together at the ninth | It is touched some 6 times and not 27. The simulator's fingerprint of 60 seeds is the same with lulls and without |
| Slots and vigils are in a table that can be read ahead, and a ticket points to its vigil | One wait for each lookup, and half as many lookups |
| A slot keeps its ranking, and the last choice of a quorum is remembered | A race hashed its name at every step |
| A proof that is kept for a restart is put together beside the loop | It was 4% of the loop in races |
| A round is hopeless without the absent too | See [rounds](rounds.md#the-tail-of-a-race) |

**We expected 45% off the loop, and its CPU over a whole landrush fell by 7%** (12.7 s to 11.8 s; one run each, and runs differ by as much). At 20,000 lone claims a second it went from 0.53 busy to
0.38 and 0.41. Races gained little: one costs the loop about 100 µs, in forty small steps of which none is over 5%. On one machine, with phases of 4, 6 and 14 s, three runs each in turn:

| | b3d01ec | 36389bf |
|---|---|---|
| headline, ms | 2,638 (void: 0.6% refused), 1,819, 1,942 | 1,720, 1,729, 2,056 |
| an operator's CPU for a write, µs | 84, 85, 86 | 83, 83, 85 |

So the old commit too held the phase of races twice, on a quieter host than before. **That machine has so little to spare that its host decides.** With 8 cores an operator, one shard now holds
40,000 lone claims a second with its loops three quarters full (c7b1b8c). The aim of 80,000 needs the loop divided, and two shards on one machine already do that, so we did not.

Two more guesses were wrong, on separate machines at 0.7 of the races' rate. The loops were 0.43 and 0.49 busy without either, 0.51 with the loop locked to a thread, and 0.49 when it woke only every 2 ms.
