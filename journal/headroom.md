# What a write costs an operator, and our own arithmetic on curves

## The problem

A backlog drains only on the cores that are spare. On a busy AMD EPYC of family 26, a claim from a known client cost an operator 74 µs among 10 million names, a hostile one 140 and an update 113.
Adding up the best primitives that could be measured there gave limits of 11, 18 and 10. The aims were 45, 100 (50 with vector code for the curves) and 65, and one shard that holds 100,000 claims a second.

The core's older benchmarks had an empty ledger, and so missed a fifth of a claim. `BenchmarkCost` runs one real operator on one core, among peers that echo it, on top of an import. It counts the process's processor time, without sockets.

    go test ./internal/core/node -run - -benchtime 1x -bench Cost -names 10000000 -cache DIR [-vector-curves]

**The same code took 42 µs on an idle machine and 58 on a busy one**, presumably as a virtual core shares a real one. So the aims, which were set on a busy machine, would have been nearly met by waiting for the night. They are judged below as ratios.

## Results

These are µs of one core for a write among 10 million names: the median of three rounds, and the range. In each round the four ran at the same time, on four cores of a machine whose load average was 100 to 150. So the rounds differ widely, and the ratios within a round are the steadier figure. *Before* is 113a887b. *After* is e043715e, and so has others' changes too.

| | Before | After | Without AVX-512 | With `vector_curves` | After, as a part of before | The same with the switch | Aim |
|---|--:|--:|--:|--:|--:|--:|--:|
| A known client's claim | 52 (43 to 64) | 45 (35 to 55) | 47 | 37 (28 to 43) | 0.81 to 0.86 | 0.64 to 0.71 | 0.61 |
| A new point, and one in seven forged | 115 (112 to 124) | 102 (102 to 119) | 106 | 45 (39 to 52) | 0.89 to 0.95 | 0.35 to 0.42 | 0.71, and 0.36 |
| An update | 97 (87 to 129) | 82 (79 to 108) | 85 | 63 (60 to 89) | 0.84 to 0.90 | 0.62 to 0.73 | 0.58 |
| An update, one in seven forged | 130 (117 to 132) | 101 (93 to 108) | 103 | 65 (65 to 68) | 0.77 to 0.82 | 0.50 to 0.56 | |
| The loop, for an update | 21 (19 to 33) | 18 (17 to 24) | | | 0.71 to 0.89 | | |
| The loop, for a claim of which a quarter are hedged; *before* is the commit before that change | 9.4 (9.1 to 12.1) | 7.8 (7.1 to 10.9) | | | 0.78 to 0.90 | | |

**The aims were missed.** Only the hostile claim with the switch comes near. The loop's time for a plain claim, 3 to 6 µs, did not change.

## Each change by itself

These are from profiles of one run each, on a machine that others shared, so read them as rough.

| Change | The part that it touches, µs a write |
|---|---|
| An opening's 25 hashes, 16 at a time, and its missing shares by GFNI | 4.75 → 1.25 |
| The operator's own share, and the envelope's identity, likewise | 0.9 and 0.5 → 0.5 and 0.2 |
| A checkpoint's hashes in rounds, and its forks walked 32 at a time | 5.7 → 2.5 |
| No second encoding and hash of a record that the operator has parsed itself | 1.0 → 0 |
| Two hashes in flight with the SHA extensions, where there is no AVX-512 | one parent: 140 → 60 ns; with AVX-512, 38 to 47 |
| A checkpoint's lookups and checks of places on several cores | no less work; 3.7 of an update's 8.5 leave the one goroutine |
| No item at the desk for a repair whose bundle is young | the loop, for an update: 1.4 → 0.4, and less in two later turns |
| The marks of updates in tables whose places are fetched ahead | the loop, for an update: 19.3 → 17.0, the means of three and two runs |
| No batch for a lane of updates that has just had a forgery | rival updates in `ark operator check`, with the shorter path above: 66 → 46 |
| `vector_curves`: eight signatures at once, each by its own equation | 14.7 together, or about 38 apart → 6.5 to 7.9 |
| `vector_curves`: eight exchanges at once | about 33 → 5.4 |

- **One hasher, and one path.** The first prototype had a vector path beside each plain one. Now callers always hand their messages to `simd.Hasher`, which uses what the processor has. So the tree has one planner, and tests switch the instructions off beneath it.
- **Transposing by shuffles was no quicker than gathers** that we could tell: 40 ns a parent, against 41. The rounds are the cost.
- **We nearly shipped only AVX-512.** Then a run on rented machines got processors of family 25, which have none. The kernel for the SHA extensions gives those three quarters of the gain.

## The limit that was not the processor

Four seats with four cores each stopped at 52,000 claims a second, before and after all of the above, with a core free and the loop half idle. That is four times 256 claims in each 20 ms: a bundle holds 256 writes, and took at least `BundleEvery` of its lane. So no seat could carry more than 12,800 a second, whatever the roster allowed, and nine honest ones 115,000 if their loads were exactly equal.

A full bundle now takes at least half of that. Larger bundles would have been the other cure, but every receipt's selection is 256 bits wide. Lanes of up to 12.8 MB/s are as they were.

| Four seats of 4 cores, on one machine of 32; three runs each | Offered | Refused | p99 | Cores busy | Loop |
|---|--:|--:|--:|--:|--:|
| Before | 60,000 | 13 to 15% | 4.2 to 4.5 s | 3.0 to 3.2 | 47 to 62% |
| With the cheaper hashing alone | 60,000 | 12 to 14% | 4.1 to 4.8 s | 2.7 to 3.0 | 43 to 54% |
| With full bundles more often | 70,000 | 0, 0 and 0.3% | 0.25 to 1.07 s | 3.3 to 3.5 | 46 to 60% |
| The same | 90,000 | 14 to 31% | 3.5 to 3.7 s | 3.6 to 3.7 | 84 to 87% |
| With `vector_curves` too | 70,000 | 0 | 0.20 to 1.0 s | 3.1 to 3.3 | 43 to 50% |
| The same | 90,000 | 10 to 15% | 3.3 to 3.7 s | 3.7 | 80 to 86% |

Three claims in eight were in races of 30, and there were no delays and no liars. The load was itself late for 5 to 38% of its requests. A real operator took 47 µs a claim there, which is twice what the core does. Each of four seats has three times the clients that one of 13 has.

## On separate machines, the loop

Thirteen operators of 8 cores (AMD EPYC, family 25, model 17) were offered 60,000, 80,000 and then 100,000 claims a second beside four careless liars, at 904cf6b0. In one run each way, **about 50,000 a second became due, with or without `vector_curves`.** That switch took a write from 83 to 72 µs, and left over a core idle. The loop was busy for 92 to 100% of the time. It computed for about two thirds, and the hosts withheld one or two of the eight cores.

| The loop's processor time, in six operators' profiles | |
|---|--:|
| The desk | 55% |
| Of which taking clients' writes | 20% |
| Of which verdicts and outcomes | 17% |
| The fold's draw | 9% |
| Votes and reports, with their encoding | about 20% |

The benchmark had missed this, since its desk got only its own thirteenth of the claims. Once claims are late, clients hedge, and each seat gets several times that. So the benchmark now has the kind `hedged`, in which a quarter of the claims also come to the desk. That doubles the loop's time, so a ticket costs as much as four claims that only pass through the log.

A hedge that the seat has not bundled gets a notice of a few bytes. The desk was building its certificate all the same, or reading a proof from the ledger. It no longer does, and it fetches the items and tickets of a turn's news together.

Under four determined liars the loop's profile is as flat: nothing beneath the desk, the fold or the votes is above a twentieth of it. Two more cuts there, of a fiftieth each by that profile, were too small to measure.

The profiles also hid a cap. A full loop ticks only 10 to 30 times a second, and the fold drew a fixed number of claims at each tick, which came to about 50,000 a second in that run. So the run does not show what the loop could have done.

## What the check allows

`ark operator check` scales the work that it cannot run by the time of one of the library's signatures, and now measures that apart from the operator's own way. Its figures for each kind are the old ones, times the ratio of new to old in twelve alternate runs. The rest of a claim stays at 30 µs, since hedges take what the tree has saved. The loop's part of that rose from 4 to 10, after the runs above. So the table in [sizing.md](../docs/sizing.md) needs fewer cores than it did, and calls the loop full sooner.

## Why the curves are a switch

No library that we could get checks several Ed25519 signatures in vector lanes. Ours is 4,500 lines of generated assembly and 400 of Go. Two operators who differed on one signature would fold different winners. With up to four seats on the wrong side the registry goes on without them, and with five to eight it stops. If nine had one faulty verifier, a forgery could be certified. So it is off by default, and a test keeps it out of every public package.

It checks each signature by its own equation. A batch equation was 2 µs quicker for honest claims and 5 slower for hostile ones in the prototype, and needs randomness.

| What stands behind it | |
|---|---|
| A proof for all inputs | A test interprets the text of the assembly. Each lane holds exact bounds, which show that no sum wraps, no difference is negative, no factor exceeds 52 bits and every result is back under 2^51 + 2^18. It also holds the value of a polynomial at a random point, in which every carry is a fresh unknown. So the same run shows each function equal to its RFC's formula, for carries that no fuzzer would reach. It takes half a second, on any processor. Ten planted faults are all found |
| Constant time | The interpreter knows no instruction that branches on a vector, and the ladder's instructions and addresses are the same for either bit. Time itself was not measured |
| Against the libraries | 15 million signatures, of which 6.9 million were good, with keys and R of mixed and small order, odd spellings, and s beyond the order. 60 million encodings, compared as points. 14.8 million exchanges. 1.5 million inputs from the coverage-guided fuzzer. All 196 cases of ZIP-215, and every pair of odd encodings. Nothing differed |
| At each start | 452 signatures and about 90 exchanges, against the libraries. The operator does not start if one differs |
| Mixed operators | The wide check turns it on at every other seat. `short` passed. `liars` broke no promise of safety. It did miss its limits of seconds in 24 of 28,556 calls, on four cores where it asks for eight, which also ran other tests |

The proof does not cover the Go around the assembly: the digits, the order of the additions, and the choice of a square root. Those have no rare carries, so the comparisons should find a fault in them. To repeat the long run:

    go test ./internal/simd/curve -run 'Verdicts|Decoding|Secrets' -rounds 15000 -seed 1000 -timeout 2h

## What stands in the way

- **By default, the library's signatures.** They are half of a known client's claim, and with its X25519 four fifths of a hostile one. Half of a signature in a batch is two square roots.
- **For 100,000 claims a second, the desk on the loop.** No single part of the loop is above a tenth of it now, and nearly all is waiting for memory. The desk serves progress only, so it could have a goroutine of its own, which would about halve the loop. It reads the fold, the lanes and the marks directly, so that is a redesign. Until then, use a second shard.

Considered and left:

- **Halving the scalars** by lattice reduction would save half of the doublings, about 1.8 µs, and cost about as much. That is an estimate.
- **One batch for several lanes' updates** would take a signature from 21 µs to 15 without the switch. It would make an update wait, and let one liar spoil all lanes' batches.
- **Less garbage.** A claim allocated 8 kB, of which AES took 1, the library's batch 1 and the slips 0.6. On separate machines the collector took 2 to 3% of an operator, so we did not replace the library's AES.
- **The place of an update's predecessor is read twice** from the log, once to check the update and once for its checkpoint. That is 3% of an update.
