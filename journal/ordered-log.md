# The other design: an ordered log

We agree on each slot separately. The serious rival puts every write through one BFT log. To learn what our design buys,
`experiments/cometbft` builds the same writes on CometBFT v0.40.1, unforked, and tunes it as hard as we could.
(SmartBFT, relab/hotstuff and Mir were not available, so a pipelined or stable-leader log is **not** measured.)

    cd experiments/cometbft
    go run . bench ../../workloads/landrush.json --wan ../../wan.json [--scale 0.1] [--silent 1,4,7,10] [--report r.json]

The figures and the "defaults" below are from commit 5d46f13 and earlier, with emulated delays, except in [On real packets](#on-real-packets).

## What it is

- 13 processes, and a relay process that delays every peer and client link by `wan.json`.
- No mempool. A city's client sends its records to every operator, every 5 ms, since any of them may propose next.
- An operator batch-verifies the first record it sees for each slot, on arrival, off the consensus path. Later claimants
  cost a parse and a map lookup: no signature check, no room in a block. If the proposer chose another, that is verified too.
- **A block holds only winners**, and operators refuse to vote for any other block. So the block's own commit proves the
  outcome. The usual way, the application hash in the next header, would cost one more block (about 240 ms).
- The client checks 9 of 13 precommits, the header, and a Merkle path to the winner of its slot: its own record or a rival's.
  Latency runs from the scheduled send to that point.
- The synced block store is the durable state, with CometBFT's synced log and signing state. The index is in memory and
  is replayed from the blocks.

## Tuning

32 vCPUs of an Intel Xeon (model 207), 128 GiB, shared with other work (load average 4 to 8). Single runs of 15 s:
`--scale 0.05 --phase 0 --seconds 15`. Uncontested claims, the worst of the claim classes, p50 / p99 in ms.
Every write completed in every run. Steps 1 to 3, 5 and 7 ran on f766c5d, the others on bdbd0d2.

| Step | Flags | None silent | 1, 4, 7, 10 silent |
|---|---|---|---|
| 1. CometBFT's default timeouts and gossip | `--push=false --gossip 100ms --flush 10ms --timeout-propose 3s`, other timeouts 1s | 1200 / 1943 | 1901 / 6600 |
| 2. Timeouts: propose 700, prevote 100, precommit 1, commit 0 | `--push=false --gossip 100ms --flush 10ms` | 805 / 1107 | 1240 / 2495 |
| 3. Gossip every 5 ms, flush after 1 | `--push=false --gossip 5ms` | 546 / 767 | 928 / 1946 |
| 4. Propose timeout 400: **the best by settings alone** | the same, `--timeout-propose 400ms` | 539 / 752 | 874 / 1664 |
| 5. Push, with gossip every second | `--skip=false --gossip 1s` | 450 / 639 | 780 / 1781 |
| 6. The same with propose timeout 400 | and `--timeout-propose 400ms` | 452 / 640 | 715 / 1479 |
| 7. Skip silent proposers | `--gossip 1s` | 450 / 646 | 657 / 1090 |
| 8. Gossip every 3 s: **the default** | | 450 / 634 | 654 / 1087 |
| 9. No flush delay: no gain, more CPU | `--flush 0s` | 449 / 631 | 650 / 1078 |

**Push** (`push.go`) is a reactor of ours. CometBFT's gossip polls, sends a peer nothing until it hears that the peer has
reached the round, and relays each block over every link. Pushing proposals and votes directly, to be held until their
round, took a block from 300 to 240 ms and the operators from 6.3 to 4.1 cores.

**Skip** sets the propose timeout to zero for a proposer unheard for 2 s. Its round still costs two all-to-all steps of nil
votes. Taking its voting power away would save those, but the commit would no longer be 9 of 13. At first only round 0
was skipped, and four silent *neighbours* (`--silent 0,1,2,3`) gave 1783 / 6699; skipping in every round gives 760 / 2006.

What remains is the network: a write waits for the next proposal, then takes three wide-area steps, and blocks do not overlap.

## Early results, on the shared machine

All of `landrush.json`'s writes at `--scale 0.1`; the worst p99 of the claim classes in each phase, in ms.

| Run | None silent | 1, 4, 7, 10 silent |
|---|---|---|
| bdbd0d2, load average 16 rising to 31 | 650, 663, 674 | 1106, 1139, 1154 |
| The commit after it, load average rising to 123 | 793, 945, 844 | 1133, 1571, 1354 |

At full scale, 8 s of 20,000 fresh claims/s with none silent (`--phase 1 --seconds 8`), all 160,000 completed both times,
on 16 cores for the operators (800 µs a write over all 13), 2 for the relay and under 1 for the load:

| Run | p50 / p99 / max | Load average afterwards |
|---|---|---|
| f766c5d | 715 / 1089 / 1214 | 11 |
| bdbd0d2: parallel parsing, no re-check of one's own proposal, 3 s gossip, 64 MB LevelDB buffers | 862 / 1764 / 1886 | 16 |

We expected the second to be faster. It was slower, and one run on a busy machine cannot say whether noise or a change
is to blame. The buffers tripled memory at scale 0.1 for no measured gain, so they are now off (`--big-buffers`).

## Head to head

Commit f8aaa12, on a quiet 32-vCPU virtual machine (AMD EPYC, family 25, model 1): the writes of `landrush.json` at the full rate,
with its phases cut to 8 s, 50,000 names preloaded, and no lookups or liars on either side. The two took turns, three times; these are
the medians, and [every run and the commands](reports/comparisons.md) are kept. Every write completed. The log ran with
`--gossip 1s`, which in one short trial at this rate beat both its default and `--big-buffers` (p99 843, 1634 and 2141 ms).
Our silent operators are killed as the load starts, so the rest must find that out; the log's never start, and its clients are told.

| p50 / p99, ms | Ours | Log | Ours, 4 silent | Log, 4 silent |
|---|---|---|---|---|
| 300 claimants a name: uncontested | 283 / 346 | 489 / 707 | 369 / 393 | 696 / 1163 |
| 300 claimants a name: won | 326 / 381 | 426 / 618 | 469 / 672 | 604 / 1028 |
| 300 claimants a name: lost | 328 / 377 | 428 / 624 | 471 / 680 | 646 / 1078 |
| 300 claimants a name: update | 283 / 348 | 488 / 699 | 369 / 393 | 700 / 1165 |
| All fresh: uncontested | 311 / 375 | 637 / 1073 | 393 / 424 | 845 / 1378 |
| 3 claimants a name: uncontested | 303 / 369 | 619 / 1055 | 387 / 416 | 814 / 1310 |
| 3 claimants a name: won | 410 / 500 | 589 / 1025 | 557 / 627 | 768 / 1267 |
| 3 claimants a name: lost | 412 / 496 | 596 / 1031 | 569 / 631 | 791 / 1280 |

| For each write, over all operators | Ours | Log | Ours, 4 silent | Log, 4 silent |
|---|---|---|---|---|
| Operators' CPU, µs | 820 | 670 | 480 | 410 |
| Clients' CPU, µs | 128 | 39 | 101 | 33 |
| CPU of everything, with the log's relay, µs | 950 | 840 | 580 | 520 |
| Bytes over loopback, kB; the log's halved, since they pass its relay | 23 | 13 | 14 | 9 |

**Ours wins on latency**, in every class, phase and run, at p50 and p99. The worst p99 of a run was 492 to 510 ms against 914 to 1373,
and with four silent 672 to 688 against 1368 to 1418. A write of ours waits for no block and no proposer. The gap is
least for the median contested claim, 1.3 to 1.4 times, where we pay for a second round and the log does not.

**Ours loses on cost.**

- *CPU.* Our operators use about a fifth more. That overstates it, since ours also delay their own links; counting every process on
  both sides, it is 11 to 13% more. Ours also keep the tree over names, and speak TLS to clients.
- *Clients* use three times the CPU, though our load also checks the promises and delays its own links. A client of the log
  checks one commit for thousands of writes.
- *Bytes*: 1.6 to 1.7 times. Our operators vote on each slot, and theirs on each block.
- *Simplicity.* The log's operator is under 800 lines on top of a library that others maintain and have run for years. Our `agree`,
  `node` and `operator` are 4,700 lines of a new protocol, though they also do checkpoints, recovery and evidence.

Memory is level, at about 1 GiB an operator. Neither side was pushed to its highest rate, and the cheaper one may well go further.

**Overall, ours wins**, because the registry is judged by its p99 in a landrush: it is half the log's, and only ours keeps
uncontested claims under 600 ms. Anyone content with 1.4 s, and with a proposer who picks the winners, should take the log.

## Where the comparison flatters the log

- Writes only. It serves no lookups and keeps no tree over names, so it can prove neither absence nor freshness.
- At most 50,000 names are preloaded (`--preload`, times the scale), and updates go only to those. An update that draws a
  name with a write in flight draws again. Claims are signed before the run. Client links have no TLS and no rate limits.
- No liars; the workload's liars, faults, garbage, abandoned and double-signed writes are ignored. Silent operators never
  start, and clients know it: each asks only its nearest live operator for outcomes. A proposer that votes but proposes
  late or never defeats the skip (compare steps 5 and 6), and any proposer picks the winners of its block's races.
- With gossip this slow, an operator that misses pushed messages recovers slowly. Restarts were not tested.
- Proposers take turns in the order of the seats, which is a tour of the globe.

## On real packets

Emulated delays have no slow start, no loss and no limit on a link, so the log must also be run on the network that we judge ourselves by.

    CGO_ENABLED=0 go build

    # on one machine, as root, over the lab's packets
    ./cometbft bench claims.json --wan wan.json --network packets --loss 0.1 --scale 0.05 [--silent 1,4,7,10]

    # on each operator's machine, in any order, with an empty directory
    ./cometbft node --hosts h0,h1,...,h12 --seat 3 --dir data [--silent 1,4,7,10]

    # on each of 13 machines for load, where machine I is beside operator I
    ./cometbft load claims.json --hosts h0,h1,...,h12 --part I/13 --start-at UNIXTIME --report rI.json [--silent 1,4,7,10]
    ./cometbft merge --report whole.json r*.json

Every part draws the same schedule and offers its own city's writes, so a race's claimants start together on different machines. The operators refuse nothing, so overload shows as delay.

**The tuning for loopback was unfair to it here.** At 20,000 fresh claims a second, blocks hold about 5.4 MB/s. One proposer at a time sends that to twelve peers, which is 65 MB/s from a machine that carries 40.
And its gossip sends a block again to any peer that is not yet known to have it. So we gave it four more things, still without forking CometBFT:

- **Short blocks** (`compact.go`). Clients send to every operator anyway, so the proposer sends six bytes for each record, and its peers put the block together. This trusts clients to reach everyone. One that does not costs a second or more.
- **Gossip of blocks only as a repair** (`repair.go`), to a peer that has lacked one for a second or is three behind. Votes are gossiped every 500 ms.
- **What our own links have**: BBR, started afresh before it pauses, and a megabyte of padding to open each window between operators.
- **A propose timeout of 2 s.** Silent proposers are skipped anyway, and a timeout that is too short wastes a whole block's bytes.

These are single runs of fresh claims over packets with 0.1% loss, p50 / p99 in ms. Everything shared four cores of an AMD EPYC virtual machine, and kept them up to 90% busy. All had BBR and the padding.
So few cores cannot check 20,000 signatures a second 13 times, so the large records stand for the bytes of about 7,500 ordinary claims a second.

| | Flags | None silent | 1, 4, 7, 10 silent |
|---|---|---|---|
| 500 claims a second, of 4 kB | the old tuning: `--compact=false --repair-after 0s --gossip 3s --timeout-propose 700ms` | 944 / 1,428 | collapsed: 95% unresolved |
| | `--compact=false` | 956 / 1,496 | 1,611 / 2,659 |
| | **the default** | 616 / 961 | 813 / 1,341 |
| 500 claims a second, of the usual size | the old tuning | 507 / 714 | 773 / 1,399 |
| | `--gossip 100ms` | 548 / 776 | 773 / 1,404 |
| | `--gossip 3s` | 540 / 762 | 773 / 1,346 |
| | **the default** | 535 / 749 | 777 / 1,247 |

Short blocks cost about 30 ms when blocks are small, perhaps because a peer must wait for any client's packet that was lost, and gain 330 to 800 ms at the median when they are large. The rate of gossip no longer matters.

All of `claims.json` at 0.05 had a worst p99 of 833 and 871 ms in two runs, and 1,405 and 1,428 ms with the four silent. Every write completed. In the run of 871 the forwarder was 39 ms late at its p99, and in the others 3 ms at most.
On [separate machines](reports/third-core.md#claims-alone), at the full rate and with these settings, it took 3,257 ms, and 3,128 with the four silent. It was not tuned again there.

Besides [what flattered it before](#where-the-comparison-flatters-the-log), each city has one client that is already connected. The workload's 832 clients and its one-shot quarter, whose handshakes count in our figures, are ignored.
