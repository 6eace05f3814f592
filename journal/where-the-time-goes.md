# Where the time goes

## The questions

They were written before the machines were started. One machine offers 5% of the landrush, and there no operator is short of cores.

1. **At the full rate beside four determined liars, in which stage does a claim spend its time, typically and in the slowest 1%, and were the machines busy or waiting?**
   That takes 13 operators, the guide's 39 relays, and 39 machines for the load. With fewer of those, the newcomers' packets would be what is measured.
2. **What does each large change gain there?** The same machines run again after it.
3. **What limits one shard at 100,000 claims a second?**

One more was asked before the last series.

4. **On the same machines, at full size, what is the claims' p99 in `claims`, and how does `bad-leader` do with and without double credit?**

These were asked before the series that followed it.

5. **Does the collapse end if desks refuse nothing, or if windows never narrow?** Each is tried as a crude patch, before anybody builds it well.
6. **What does each redesign of the desk, the lanes, the loop and the leader gain at full size?**
7. **Does the rate grow with the machines, and does latency stay flat, for 1, 4, 16 and 32 shards?** One machine cannot run 416 operators. Each gets a small machine, and one cluster grows from size to size.
8. **Do four shards hold 100,000 claims and a million lookups a second beside four liars, through a wipe and a new key?**

## The setting

There were 13 operators of 8 cores, 39 relays of 4 and 39 load machines of 4, in [the usual 8 sites](protocol-4-on-separate-machines.md#on-separate-machines), with 0.1% loss and packets of 1,500 bytes. The workloads were unchanged.
**These are less than [the guide](../docs/sizing.md) asks for.** Each machine's packets go through a tunnel on its own cores, which carries 45 to 70 MB/s where the guide wants 125. The hosts also withhold cores, and differ from one series to the next. **Every figure is one run**, and no run had a violation.

`arklab breakdown` prints most rows of these tables for any run. A temporary patch also traced one write in 16 from its client through the seat that carried it, every block at every operator, and the bytes of each kind of message. The cores are from /proc.

**The limit** is the time of a claim's messages over these round trips, with processors and disks that take no time. They are the way to the nearest honest seat, its bundle, the receipts, the proposal, two votes, five shares, nine endorsements and the reply. Each step waits for the quorum that it needs, and beside determined liars only the nine honest operators count.
The rate is no limit: an honest seat must send about 25 MB/s of bundles and shares, and needs about 3 cores for 40,000 claims a second, half of them the liars'.

## Before: the registry collapses

These are of f9346cf2, on EPYCs of family 25. [reports/where-the-time-goes](reports/where-the-time-goes) has the summaries. A claim is given up after 30 s.

| Workload | Claims' p99 by phase, s | Claims with no outcome | Changes of view | Dials for each newcomer |
|---|---|--:|--:|--:|
| `claims` | 1.04, 1.53, 1.37, 1.46 | 0 | 0 | 15 |
| `leader` | 1.88, 1.88, 1.59 | 0 | 2 | 13 |
| `bad-leader` | 1.8, 28, 30 | 72% | 19 | 62 |
| The same with 2% newcomers in place of 25% | 2.0, 30, 30 | 69% | 19 | 22 |
| `bad-leader` on 95d457b7 | 2.3, 30, 30 | 50% | 10 | 42 |
| `siege` | 2.9, 30, 20, 15 | 8% | 2 | 17 |

The table is of `bad-leader` at 2d40453a, on EPYCs of family 26. That run was cut off after 45 s, so it leaves out the claims that were still waiting then. "Typical" is the mean of the middle fifth.

|  | Before the attack, 1 to 8 s | Under attack, 25 to 38 s |
|---|---|---|
| **A claim, ms: median; p99** | **693; 981** | **6,978; 21,524** |
| The limit: median city; farthest | 463; 533 | 763; 871 |
| **Its phases, ms: typical; slowest 1%** | |  |
| Until it leaves the client | 7; 42 | 2,688; 5,895 |
| Until it reaches the seat that carries it | 7; 27 | 1,284; 13,718 |
| At that desk | 11; 10 | 314; 223 |
| Nine receipts | 199; 231 | 448; 326 |
| The log | 264; 278 | 569; 481 |
| Copies, and five shares | 59; 51 | 91; 84 |
| Opening and drawing | 15; 16 | 93; 33 |
| Nine endorsements | 96; 71 | 348; 326 |
| The reply | 9; 37 | 469; 1,146 |
| A loser's lookup | 29; 296 | 582; 885 |
| Refusals of it | 0.0; 0.0 | 1.3; 6.6 |
| **A typical block, ms after its first decision: half of the honest operators; 90%; the last** | |  |
| Decided | 25; 42; 51 | 25; 54; 75 |
| Five shares in hand | 77; 95; 114 | 116; 144; 176 |
| Drawn | 89; 116; 131 | 150; 234; 374 |
| Certified | 192; 209; 215 | 548; 597; 647 |
| Last to draw | seat 12 in 56%, with 0.4 cores withheld | seat 7 in 64%, with 3.0 cores withheld |
| **An honest operator's 8 cores: half; 90%; most** | |  |
| Computing | 2.1; 2.2; 2.3 | 2.3; 2.5; 2.7 |
| Sending and receiving: its system calls, the kernel and the tunnel | 2.4; 2.6; 2.7 | 2.4; 2.7; 2.7 |
| Waiting for the disk | 0.1; 0.2; 0.2 | 0.1; 0.1; 0.1 |
| Withheld by the host | 0.6; 1.7; 2.3 | 0.6; 1.2; 3.0 |
| Idle, waiting for peers | 2.5; 2.8; 2.9 | 2.5; 2.9; 3.0 |
| Its link, MB/s out | 37; 43; 47 | 37; 44; 46 |
| A relay's 4 cores that were not idle | 2.3; 2.5; 2.6 | 2.9; 3.1; 3.4 |
| A load machine's | 2.3; 2.9; 3.7 | 3.7; 3.8; 3.9 |

**The operators mostly waited.** Inside the registry a claim took 1.5 s, which is twice the limit, and the slowest claims took no longer there. They waited outside, for two reasons.

- **The seats let in too little.** Only 13,000 to 20,000 items a second became due, the liars' among them. Four ends of epochs each stopped the log for 1 to 4 s. After each, the windows opened until a link was full, read a queue, and shut. So a backlog never drained.
- **The waiting newcomers dialled.** Each load machine made 2,900 connections a second, and was full.

**The last operator was last because its host withheld its cores.** Beside four silent liars every quorum waits for it. Before the attack it was the farthest, in Sydney.

Half of an honest operator's link went to its mirrors, and not to its peers.

| MB/s from an honest operator | Before the attack | In a stall | Under attack |
|---|--:|--:|--:|
| Bundles, and copies of them | 11.1 | 5.3 | 14.3 |
| Shares | 3.9 | 0.7 | 2.4 |
| Votes, reports and blocks | 1.1 | 2.1 | 2.6 |
| Outcomes and refusals for clients | 2.0 | 2.3 | 4.3 |
| Statements for mirrors | 0.7 | 1.3 | 1.3 |
| [Certificates for mirrors](lookup-tail.md#one-copy-of-a-certificate) | 2.2 | **9.8** | **8.5** |
| [Pages for mirrors](one-feed-for-a-city.md#it-fell-apart-when-a-rush-began) | **15.5** | under 0.3 | 1.4 |

We tried pacing all of an operator's messages but its votes to 32 MB/s. No packet was dropped then, and the queue between operators stayed under 20 ms. But the pages took the bundles' turns, and it collapsed before the attack began. It was not kept.

**The load generator has next to nothing of its own to save.** In `claims`, 3% of its processor time was outside the client library, the kernel and the runtime. The rest is what real clients do: 15% each for TCP connections and for handshakes, 19% for verifying, and 8% for a newcomer's key exchanges.
To share any of that among clients would ease the workload. So it is late when the clients' own work grows, and the cure is for them to dial less.

## Midway: no epoch ends, and it still collapses

This build had rejoins that stop nobody, the mirrors' savings, and a limit on a seat's bytes in flight, which was then given up. The machines were of family 26.
`claims` had a p99 of 1.06, 1.04, 1.20 and 1.10 s. In `bad-leader` 30% of claims had no outcome, and 5 views ended. In `siege` 0.3% had none.

|  | Before the attack, 1 to 8 s | `bad-leader`, 25 to 50 s | `siege`, 25 to 60 s |
|---|---|---|---|
| **A claim, ms: median; p99** | **642; 811** | **20,366; 29,930** | **5,941; 26,589** |
| The limit: median city; farthest | 463; 533 | 763; 871 | 749; 793 |
| **Its phases, ms: typical; slowest 1%** | |  |  |
| Until it leaves the client | 5; 191 | 8,060; 15,308 | 3,557; 10,140 |
| Until it reaches the seat that carries it | 6; 29 | 9,523; 13,202 | 1,154; 16,140 |
| At that desk | 11; 10 | 219; 188 | 162; 156 |
| Nine receipts | 189; 167 | 351; 334 | 349; 315 |
| The log | 255; 266 | 464; 441 | 479; 428 |
| Copies, and five shares | 56; 64 | 97; 89 | 94; 89 |
| Opening and drawing | 11; 18 | 61; 64 | 42; 36 |
| Nine endorsements | 97; 85 | 219; 210 | 235; 214 |
| The reply | 10; 171 | 406; 146 | 76; 92 |
| A loser's lookup | 1; 57 | 39; 39 | 1; 0 |
| Refusals of it | 0.0; 0.0 | 10.1; 3.9 | 1.6; 2.1 |
| **A typical block, ms after its first decision: half of the honest operators; 90%; the last** | |  |  |
| Decided | 22; 36; 47 | 37; 70; 112 | 36; 66; 95 |
| Five shares in hand | 77; 92; 115 | 137; 162; 188 | 122; 142; 164 |
| Drawn | 86; 118; 137 | 183; 243; 314 | 146; 174; 232 |
| Certified | 185; 205; 215 | 449; 488; 517 | 354; 392; 434 |
| Last to draw | seat 9 in 58%, with 3.1 cores withheld | seat 9 in 34%, with 0.9 cores withheld | seat 12 in 21%, with 0.2 cores withheld |
| **An honest operator's 8 cores: half; 90%; most** | |  |  |
| Computing | 1.9; 2.1; 2.2 | 2.6; 2.8; 2.8 | 2.1; 2.3; 2.4 |
| Sending and receiving: its system calls, the kernel and the tunnel | 2.2; 2.3; 2.3 | 2.4; 2.5; 2.6 | 2.2; 2.3; 2.4 |
| Waiting for the disk | 0.1; 0.2; 0.2 | 0.1; 0.1; 0.1 | 0.1; 0.1; 0.1 |
| Withheld by the host | 0.5; 1.0; 3.1 | 0.4; 0.9; 0.9 | 0.5; 1.0; 1.3 |
| Idle, waiting for peers | 2.8; 3.4; 3.7 | 2.4; 2.7; 2.7 | 2.8; 3.4; 3.8 |
| Its link, MB/s out | 27; 29; 31 | 42; 55; 58 | 38; 42; 42 |
| A relay's cores that were not idle | 2.5; 2.8; 3.4 | 2.9; 3.2; 3.4 | 2.3; 2.8; 3.1 |
| A load machine's | 2.5; 3.1; 3.5 | 3.7; 3.8; 3.9 | 2.1; 2.6; 3.1 |

Inside the registry a claim now took 1.2 s. But an honest seat bundled only 1,200 claims a second, and spent its loop on 8,000 refusals. Pages fell to 3.3 MB/s, and the mirrors' certificates to 4.6. The liars drew 17 of an honest seat's 37 MB/s in the siege, by asking for help.

Four variants followed, of that limit and of the liars' share. **They prove little, since one honest operator's host withheld 2 to 5 of its 8 cores in all four.** With the limit nearly off the seats bundled 20,000 claims a second, and the median was 2.8 s.

**There one operator drew 95% of the blocks 0.9 s after the others, though it had opened them in time.** Its loop was full, and ticked 20 to 30 times a second. A tick drew at most 512 items, so that votes need not wait. So it could draw only 15,000 a second, and the fuller it was, the fewer.
The desk's answers had the same bound. Now `World.Stint` widens such bounds with the time since the last tick that left work undone.

## After: better in one attack, and worse elsewhere

These are of 40938a8a, on family 26, with load machines of 6 cores. **The host of honest seat 11 withheld 3 to 4 of its 8 cores**, which beside four liars is a fifth fault. So they do not separate the build from the machines.

| Workload | Claims' p99 by phase, s | Claims with no outcome | Changes of view | Dials for each newcomer |
|---|---|--:|--:|--:|
| `claims` | 1.10, 1.56, 3.1, 3.6 | 0 | 0 | 13 |
| `leader` | 4.7, 3.9, 1.15 | 0 | 2 | 13 |
| `bad-leader` | 1.8, 28, 30 | 17% | 0 | 15 |
| `siege` | 3.3, 30, 22, 17 | 34% | 21 | 18 |

|  | Before the attack, 1 to 8 s | `bad-leader`, 25 to 50 s | `siege`, 25 to 60 s |
|---|---|---|---|
| **A claim, ms: median; p99** | **652; 905** | **5,364; 29,853** | **7,253; 29,914** |
| The limit: median city; farthest | 463; 533 | 763; 871 | 749; 793 |
| **Its phases, ms: typical; slowest 1%** | |  |  |
| Until it leaves the client | 5; 14 | 2,277; 26,337 | 93; 8,241 |
| Until it reaches the seat that carries it | 6; 129 | 1,601; 1,997 | 3,822; 19,970 |
| At that desk | 10; 20 | 465; 265 | 794; 295 |
| Nine receipts | 197; 256 | 390; 359 | 827; 348 |
| The log | 257; 287 | 491; 476 | 1,017; 514 |
| Copies, and five shares | 57; 30 | 80; 72 | 97; 84 |
| Opening and drawing | 12; 12 | 42; 35 | 61; 89 |
| Nine endorsements | 100; 81 | 461; 282 | 725; 311 |
| The reply | 9; 111 | 109; 91 | 62; 91 |
| A loser's lookup | 0; 0 | 52; 12 | 19; 12 |
| Refusals of it | 0.0; 0.0 | 3.3; 0.8 | 11.4; 3.0 |
| **A typical block, ms after its first decision: half of the honest operators; 90%; the last** | |  |  |
| Decided | 22; 40; 68 | 18; 48; 70 | 35; 90; 154 |
| Five shares in hand | 71; 103; 169 | 106; 124; 185 | 133; 177; 314 |
| Drawn | 81; 117; 604 | 130; 177; 415 | 160; 223; 600 |
| Certified | 189; 209; 609 | 598; 654; 710 | 822; 857; 931 |
| Last to draw | seat 11 in 99%, with 4.0 cores withheld | seat 11 in 75%, with 3.2 cores withheld | seat 11 in 92%, with 3.9 cores withheld |
| **An honest operator's 8 cores: half; 90%; most** | |  |  |
| Computing | 1.9; 2.0; 2.2 | 2.2; 2.4; 2.4 | 1.8; 2.0; 2.0 |
| Sending and receiving: its system calls, the kernel and the tunnel | 2.1; 2.3; 2.4 | 2.2; 2.3; 2.5 | 2.1; 2.2; 2.3 |
| Waiting for the disk | 0.1; 0.2; 0.2 | 0.1; 0.1; 0.1 | 0.1; 0.1; 0.1 |
| Withheld by the host | 0.5; 1.8; 4.0 | 0.6; 2.0; 3.2 | 0.5; 1.0; 3.9 |
| Idle, waiting for peers | 3.0; 3.1; 3.9 | 2.7; 3.0; 3.4 | 3.1; 3.7; 4.1 |
| Its link, MB/s out | 30; 34; 38 | 38; 46; 46 | 28; 29; 30 |
| A relay's cores that were not idle | 2.5; 3.0; 3.3 | 2.7; 3.0; 3.3 | 2.6; 3.0; 3.2 |
| A load machine's | 3.1; 3.9; 4.9 | 3.8; 4.4; 5.3 | 3.1; 4.1; 5.0 |

**In `bad-leader` the log no longer stops, and newcomers no longer storm.** Every newcomer had an outcome. In the last 35 s their median was 1.7 s, and their p99 4.8 s.
**The clients that stay connected starve instead.** A quarter of their claims had no outcome, and the slowest 1% spent 26 s in their own client. After a refusal a client only replaces the writes that a seat answers, so it does not regain its share. That is our reading, and it is not proven.

**`siege` is worse than before.** Seat 11 drew last in 92% of the blocks, 21 views ended, and the backlog outlasted the run. Outside the thieves' cities no lookup was refused, and their p99 was 0.70 s.

**`claims` is worse than midway.** It ran again on family 25, where two honest operators lacked 2.5 and 2.9 cores, and took 1.24, 1.44, 1.31 and 5.0 s. In its last phase a seat sent 18% more bundles' bytes than midway, and 50% more to relayed clients. Between those builds clients began to ask five seats sooner, and losers to get their proof with the outcome. That may be the cost of it.
In the first 18 s of `leader`, 0.3% of lookups failed as unavailable, and the others' p99 was 3.7 s. We did not find out why.

That second `claims` had one more change: a seat that has refused is sent two writes for each that it answers. It was to be compared with 40938a8a in `bad-leader`, but a mistake in our script kept both runs from starting. It made both builds' genesis files at once from one cache. On every machine one of the two failed, and the script ignored that.

## Last: this release, and double credit, on the same machines

These three ran in this order on one set of machines of family 26, with load machines of 6 cores and the temporary tracing. The release is 5b8a44d2. The other build is 453d2592 with [double-credit.patch](../experiments/admission/double-credit.patch), so it also lacks the release's last two changes to the client.

| Workload | Build | Claims' p99 by phase, s | Claims with no outcome | Most cores withheld from an honest operator |
|---|---|---|--:|---|
| `claims` | 5b8a44d2 | **1.07, 1.03, 1.03, 1.04** | 0 | 1.9 in the worst phase at the full rate |
| `bad-leader` | 5b8a44d2 | 1.9, 29, 30 | **12.4%** | **2.4** from seat 8 over the attack, and 2.9 from 25 to 50 s |
| `bad-leader` | Double credit | 1.6, 29, 29 | **4.9%** | 1.2 over the attack |

No view ended while load was offered. In each `bad-leader` one ended over 20 s later, when the last claims were still waiting.

**`claims` is as fast as midway, or faster.** So the 3.6 and 5.0 s above probably came from the hosts, and not from the client's changes. One slow honest operator is then enough to triple the p99.

| `bad-leader`: the attack's first 15 s; its last 35 s | 5b8a44d2 | Double credit |
|---|---|---|
| Claims with no outcome | 23%; 11% | 5.6%; 6.0% |
| Uncontested claims' median, s | 3.7; 8.0 | **6.6**; 2.5 |
| Newcomers' p99, s | 7.6; 3.7 | **10.7**; 3.2 |
| Updates' p99, s | 2.2; 2.5 | 2.1; 2.3 |
| Lookups' p99, s | 0.97; 0.80 | **1.46**; 0.70 |
| A typical claim's wait in its own client, from 25 to 50 s, in seconds | 4.3 | 0.27 |
| That of the slowest 1% | 25 | 25 |
| The median honest operator's link then, MB/s out | 34 | **49** |

**Double credit is no cure, and its gain is not proven.** Fewer claims had no outcome, but the slowest still spent 25 s in their own client, and newcomers and lookups were slower as the attack began. Every newcomer had an outcome in both runs.
The machines were the same, but their hosts were not as busy: seat 8 drew last in 82% of the release's blocks, and had its cores back in the next run. That alone may explain the difference. The patch stays an experiment. It needs several runs in turn with the release, in `claims` too, since its one run there took 5.0 s.

## Pushing one shard to its limit

These are of 904cf6b0, on 13 operators and 13 load machines of 8 cores (EPYC family 25, with AVX-512), in the same sites. They had packets of 60,000 bytes, no relays, `--lanes 4` and `--submit`. Machines of 16 cores were not to be had.

**One shard still carries about 50,000 claims a second, and not the 100,000 that we aim at.** `capacity-steps.json` offers 60,000, 80,000 and 100,000 beside careless liars.

| | Refused or unresolved, at 60,000 | At 100,000 | Median at 60,000, s | An operator's processor for a write, µs |
|---|--:|--:|--:|--:|
| The defaults | 27% | 42% | 3.0 | 83 |
| `vector_curves` at all seats | 17% | 37% | 2.6 | 72 |

**The loop is the limit.** At 60,000 it was busy for 92 to 96% of the time, and a vote took 60 ms at the median, while 1.3 cores were idle and the hosts withheld 1.4. Over half of the loop's time is the desk's: taking claims, their copies for other seats, and answering them. Cheaper curves therefore add little.

`ladder.json` has 13 connected clients send uncontested claims in steps of 8 s, beside four silent seats. [CometBFT](ordered-log.md#on-real-packets) ran on the same machines, with its defaults as we had tuned them. Cells are the median and the p99, in seconds.

| Claims a second | 5,000 | 10,000 | 20,000 | 30,000 | 40,000 | 60,000 |
|---|---|---|---|---|---|---|
| This registry | 0.86, 1.09 | 0.86, 1.12 | 0.90, 2.09 | 0.95, 2.06 | 0.94, 1.36 | 1.79, 4.8, with 10% refused |
| CometBFT | 0.84, 1.38 | 1.02, 1.67 | 2.03, 7.4 | 5.9, 49, with 37% unresolved | 63% unresolved | 97% unresolved |

CometBFT keeps a p99 of 1.5 s up to 5,000 claims a second. We kept it at 10,000 and at 40,000. The two steps between missed it by the clients of two load machines, whose hosts withheld half of their cores. In the other eleven cities it was at most 1.31 s. CometBFT refuses nothing, so each of its steps inherits the last one's backlog, and that also spoils the p99 at 20,000. Its claims are not sealed.

## With a backlog that waits, and no windows

This answers questions 5 to 8.

**5. Both changes were needed.** The trials were of `bad-leader` cut to 36 s, on 0d63e741. With desks that refused nothing, the median was 3.9 s and the p99 20 to 29 s, since the windows shut for one starved operator. With the windows ignored too, the median was 2.2 s and the p99 3.7 to 6.3 s, and every traced claim had an outcome.

**6. The runs cannot tell the redesigns' gains apart**, since what the hosts withheld differed more than the builds did. Several runs on crowded hosts stopped the log for 20 s or more. These four were on one set of machines, and had all the redesigns.

| `bad-leader`, cut short | Most cores withheld from an honest operator | Median; p99 from 6 to 20 s | From 22 to 34 s |
|---|--:|---|---|
| With the brake | 1.7 | 4.1; 22.6 | 3.9; 13.9 |
| With the brake | 1.35 | 5.2; 20.6 | 2.6; 15.9 |
| Without it | 2.3 | 2.2; 4.4 | 2.6; 8.8 |
| Without it | 3.5 | 3.4; 14.9 | It collapsed |

In every run the fold was 1.3 to 3.6 s late for the attack's first 8 s, by the liars' misdealt envelopes, and that brake turned the delay into a backlog. The liars' lanes took 8,000 to 12,000 of the 28,000 to 37,000 items a second. A floor under the brake has not been tried.

The whole workloads then ran on 1f11eed3. [The manual](final-runs.md#1f11eed3-on-separate-machines) has their setting and results, and [reports/where-the-time-goes](reports/where-the-time-goes) their summaries. The table is of the best of three runs of `bad-leader`, and of the one of `siege`.

|  | Before the attack, 1 to 8 s | `bad-leader`, 25 to 55 s | `siege`, 25 to 60 s |
|---|---|---|---|
| **A claim, ms: median; p99** | **620; 928** | **1,351; 14,970** | **1,935; 3,233** |
| The limit: median city; farthest | 463; 533 | 763; 871 | 749; 793 |
| **Its phases, ms: typical; slowest 1%** | |  |  |
| Until it leaves the client | 6; 247 | 7; 5,100 | 7; 4 |
| Until it reaches the seat that carries it | 10; 40 | 154; 3,066 | 62; 219 |
| At that desk | 10; 13 | 35; 67 | 100; 1,283 |
| Nine receipts | 179; 249 | 338; 423 | 441; 585 |
| The log | 242; 204 | 461; 530 | 572; 627 |
| Copies, and five shares | 57; 53 | 92; 136 | 112; 106 |
| Opening and drawing | 10; 9 | 68; 185 | 140; 88 |
| Nine endorsements | 92; 92 | 137; 403 | 466; 469 |
| The reply | 15; 342 | 52; 10,351 | 32; 45 |
| A loser's lookup | 1; 63 | 14; 295 | 5; 53 |
| Refusals of it | 0.0; 0.0 | 0.0; 0.0 | 0.2; 0.0 |
| **A typical block, ms after its first decision: half of the honest operators; 90%; the last** | |  |  |
| Decided | 19; 34; 49 | 34; 54; 67 | 34; 79; 115 |
| Five shares in hand | 71; 86; 102 | 119; 140; 154 | 138; 166; 201 |
| Drawn | 80; 95; 111 | 161; 212; 280 | 216; 351; 569 |
| Certified | 176; 195; 204 | 389; 425; 446 | 706; 754; 824 |
| Last to draw | seat 12 in 83%, with 0.1 cores withheld | seat 4 in 33%, with 0.9 cores withheld | seat 11 in 48%, with 2.3 cores withheld |
| **An honest operator's 8 cores: half; 90%; most** | |  |  |
| Computing | 1.8; 2.0; 2.1 | 2.7; 2.9; 2.9 | 2.8; 2.8; 2.9 |
| Sending and receiving: its system calls, the kernel and the tunnel | 2.1; 2.2; 2.2 | 2.4; 2.6; 2.6 | 2.2; 2.3; 2.4 |
| Waiting for the disk | 0.1; 0.2; 0.2 | 0.1; 0.1; 0.1 | 0.1; 0.1; 0.1 |
| Withheld by the host | 0.2; 1.3; 2.3 | 0.2; 0.9; 1.0 | 0.6; 1.3; 2.3 |
| Idle, waiting for peers | 3.5; 3.7; 3.9 | 2.4; 2.6; 2.6 | 2.1; 2.6; 2.6 |
| Its link, MB/s out | 25; 26; 28 | 47; 70; 71 | 50; 53; 59 |
| A relay's cores that were not idle | 2.4; 2.9; 3.2 | 2.6; 2.9; 3.0 | 2.4; 2.8; 3.1 |
| A load machine's | 4.6; 6.5; 7.0 | 4.6; 5.8; 7.4 | 3.6; 4.8; 5.4 |

**A typical claim now spends its time inside the registry, and not waiting outside it.** In `bad-leader` it takes 1.35 s, where the limit is 0.76 to 0.87. The slowest 1% spent 15 s in their own client and on the way back, and one load machine lacked 5 of its 8 cores.

**One starved honest operator still stops the rush.** In the second run, on the same build, seat 4 lacked 4.9 cores, and the log nearly stood still.

**7. The rate grows with the machines**, up to the 96,000 claims a second that were offered to 32 shards. [The manual](../docs/performance.md#many-shards) has the curve.

**8. This has not been run.**
