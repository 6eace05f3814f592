# Taking work off the operator's loop

**The problem.** [One shard carried 50,000 claims a second](at-the-full-rate.md#what-one-shard-carries) where the goal was 80,000, because each operator's one loop was full. Beside determined liars, a backlog took the slowest operator up to 9 s, in which it signed no checkpoint. [An earlier entry](the-loop.md) has the first attempt.

**The result.** The loop spends a little over half as much on a claim, and a quarter less on an update. **The goal is still missed.** Slow shared machines finished about 76,000 claims a second where they had finished 45,000, but kept the p99 under 1.5 s only up to 50,000.

| One operator among echoes, three alternate runs | 4e94638f | Afterwards |
|---|--:|--:|
| A claim on the loop, at 80,000 a second, µs | 3.6, 4.3, 4.0 | 2.3, 2.2, 2.2 |
| The longest turn then, ms | 13, 19, 18 | 6, 6, 6 |
| An update on the loop, at 20,000 a second, µs | 18.3, 21.3, 16.8 | 13.3, 13.4, 15.2 |

That is without the last four of the changes below. db7e27c has no such benchmark, and was not run.

## Where the time went

We read three kinds of profile: one operator among echoes, 13 on a simulated clock, and one from the failed run of `capacity.json`. In that last, the loop had 46 s of processor:

| | s | |
|---|--:|---|
| Drawing blocks | 6.9 | Nearly all waits for memory: a map, then the record that it points to |
| Taking clients' writes | 5.4 | 900,000 of them were refused |
| Encoding and queueing messages | 4.2 | Partly within the row above |
| Lookups in the ledger | 2.6 | For losers, forgeries and outcomes that were not there yet |
| Cutting bundles for twelve peers; the witness's index | 1.9 each | |

**The roofline.** The earlier entry took it to be six misses of 0.35 µs for a claim. But a core can have a dozen or more reads under way, and a block brings hundreds of claims at once. So the floor is the hashing of the winners, 0.3 µs, and some ten lookups in cache, which makes about 1 µs.

Two faults were found by reading, and not in any profile:

- **A turn drew at most 512 claims**, and a block of 1,300 took three turns. A loop that also has clients to refuse gives the fold a turn about 150 times a second. That fits the 45,000 a second which the failed run finished, but we did not measure this change alone.
- **All blocks of a backlog shared the cores evenly**, and the checkpoint's tree waited among them. So nothing could be drawn until nearly all was open.

## What was changed

| Change | Its own figure |
|---|---|
| Replies and bundles leave through [an outbox](../internal/server/operator/outbox.go) | They were 3.8 of the loop's 48 s on the simulated clock. A refusal now takes 0.6 µs of the loop |
| The largest indexes are [tables](../internal/core/world/table.go) whose cells are fetched for a whole bundle at once | To look up, add and remove a name took 570 to 580 ns in a map, 585 to 595 in a table, and 320 to 380 with that fetch, on crowded cores |
| The witness's index is brought up to date by its readers | It was 2.0 of those 48 s |
| What a verdict needs is gathered beside the loop | Verdicts were 1.2 of the 48 s |
| A turn draws 2,048 | Not measured alone |
| A free core goes to the checkpoint, and then to the oldest block. The fold has five cores in eight, where it had four | Not measured alone |
| A failed batch of signatures keeps its decoded points | A forged claim took 64 to 68 µs, and then 60 to 63 |
| A lane with forgeries has [batches of its own](../internal/core/executor/batches.go), and none while they keep coming | 61 to 84 µs, and then 50 to 54. What it spares honest lanes was not measured |
| A block that waits for a core drops the shares of a liar who is caught meanwhile | By the profile, 5 µs for each envelope that would have been tried twice |
| An envelope is hashed once for the desk and for the seat's own share | A refusal took 7.6 µs beside the loop, in one run, and then 4.6 to 5.9 |
| Shares are extended by tables of multiples | Opening took 6.2 to 6.9 µs, and then 6.0 to 6.3 |
| The later claims of a decided race are not verified | A copy took 18, 35 and 19 µs, and then 20, 33 and 16, so **the gain is not shown**. On paper it is 2 µs a claim in `capacity.json` |
| The witness's index is a table too | 1.0 to 1.4 µs a name, and then 0.5 to 0.7 |
| A batch has 384 signatures, and not 128 | 14.2 µs each at best, and then 12.7 |
| A term's old frames are [sifted](../internal/core/executor/sift.go) on every core | Not measured. On one core that had taken up to 13 s in four resumptions |

Most were timed on six cores of a busy AMD EPYC, where runs of one program differ by up to a third.

## What each kind of write costs

    go test ./internal/core/node -run none -bench 'Kinds|Refusals' -benchtime 1x

This is one operator at 28,000 claims a second, with no sockets, no collection of garbage and a small ledger. The loop's figure includes the votes, which do not grow with the load. Each cell has the median of three runs, and their range, in µs.

| | Beside the loop | On it |
|---|--:|--:|
| An honest claim | 40 (39 to 46) | 4.0 (3.7 to 4.9) |
| With a new point | 73 (70 to 76) | 4.2 (3.8 to 4.6) |
| Forged | 53 (52 to 55) | 3.5 (3.3 to 4.1) |
| Forged, with a new point | 86 (80 to 87) | 4.6 (3.6 to 5.0) |
| A copy of an earlier envelope | 26 (22 to 34) | 2.6 (2.3 to 3.5) |
| Spoilt, with a new point | 36 (33 to 41) | 2.0 (1.6 to 2.4) |
| Refused for want of room | 5.6 (4.6 to 5.9) | 0.6 (0.5 to 0.6) |

## What failed, or was left

- **A table without the fetch is no quicker than Go's map.** We had expected its one miss to beat the map's several.
- **Tables for the marks of updates** took an update's loop from 14.3 to 16.4 µs down to 11.4 to 14.8, in four pairs of runs, where the machine's speed explains the best. That did not pay for changing the code on which safety rests. What is left of an update is spread thin, and much of it is for each bundle.
- **Fewer ticks.** The scans of each tick are a sixth of the loop's time on the simulated clock, and more in `bad-leader.json`. But a full loop ticks only every 3 ms, and making an idle one wait would add to each of a claim's steps.
- **Less garbage.** An operator makes about 7 kB for a claim, from some thirty places, of which none has a tenth. The collector took 7% of its processor.
- **Counting lookups in the ledger among the fold's cores** could deadlock, and was taken back. A lookup that finds a damaged image waits for the checkpoint, which was waiting for a core.
- **A shorter tag for a share's commitment** would save one block of SHA-256 in each of 13, or about 1 µs, and change every client.

Half of an honest claim is its signature, and nine tenths of the dearest are cryptography. So the whole cost falls much further only with [the assembly](../experiments/wide), which needs processors that not every operator has.

## The default rates

`ark operator check` allows 128 µs for the dearest claim and 133 for a rival update, on a core that checks a signature in 21.6. It had allowed 210, but **much of that fall is the machine**, which then took 30.5 for a signature. In signatures, the cryptography of the dearest claim has gone from 5.4 to 4.5, and a rival's from 3.2 to 2.5.
So eight such cores carry about 42,000 hostile writes a second, and the default rules allow 42,500. Those also need 0.8 of a link of 1 Gbit/s. The lanes' rates therefore stay as they are.

The check's multiples for the rest were compared with run 3 below, and kept: a claim's rest came to about 1.2 signatures, with 9 µs added for a large ledger, and its loop to 0.2. Those for updates were not compared. The check now also counts the 15% of the loop that votes take.

## The question for separate machines

This was written before they were started. [One shard carried 50,000 claims a second](at-the-full-rate.md#what-one-shard-carries), and its one loop was the limit. In the benchmark of one operator, that loop now spends half as much on a claim.
**Does `capacity.json` now hold, and if not, what stops it?** One machine cannot offer 80,000 claims a second to 13 operators. It takes 13 machines of 8 cores for those, and 13 for the load, with large packets.

## On separate machines

The sites and links were [those of the earlier runs](protocol-4-on-separate-machines.md#on-separate-machines), with packets of 60,000 bytes, `--submit` and `--lanes 3`. The machines were held for 21 minutes, which is 74 core-hours. They were of family 25, and the check found 26 to 71 µs for a signature on them, with a median of 44.
Each operator of the new code reserved the 3.7 GB that the sizing guide advises, where the lab had stopped at 1.5. The sifting of frames came afterwards. [reports/off-the-loop](reports/off-the-loop) has the summaries, of which none shows a wrong answer. The parts' histories were not compared.

| Run | Load | Claims' p99 in s, and the share with no outcome | Most cores withheld from an honest operator |
|--:|---|---|--:|
| 1 | `capacity.json`, but five load machines started too soon, so 49,000 a second | 2.09, none. One load machine had 4.4 cores withheld | 1.5 |
| 2 | `capacity.json` | **10.4, 2.5%**. The 20,000 updates then took 1.09 | 1.5 |
| 3 | Steps of 40, 50, 60, 70 and 80 thousand | 0.96, 1.07, 1.66 and 1.88, none; then 7.5, 2.5% | 1.4 |
| 4 | The same with 4e94638f | It finished 54,000 writes a second at most, and then fell to between 16,000 and 32,000. It was cut off without a report | 2.8 |
| 5 | `capacity.json` with `--lanes 5` | **21.4, 19%** | 2.2 |
| 6 | The steps again | 1.06, none; 3.0, 0.2%; 13.6, 16%; 22.9, 44%; 17.0, 40% | 2.7 |

Two more runs never began, since we had left too little time to start. Runs 5 and 6 also had the witness's table and some unrelated changes. The hosts grew busier as we went on, so **run 4 is to be compared with run 6, and not with run 3**. Both collapsed, the new code to between 34,000 and 47,000.

One operator's own costs are steadier than that. Between 25,000 writes a second and the most that it finished, one more claim took 11.4 µs of its loop and 59 of its processor in run 4, and 6.2 and 50 in run 3.

What stops it now:

- **The slowest machine is full.** In run 2 seven honest operators had their loops 54 to 73% busy. The other two had 88 and 93%, and less than one core idle. Tunnels and the host took about two of the eight. Beside four liars who help with nothing, those two set the pace.
- **Receipts stop when 167,000 writes wait for a checkpoint**, which is two seconds of that load. One late checkpoint did it after 6 s, and there was too little to spare to work off the retries. Wider lanes raise that bound, and run 5 was worse.
- **An operator that resumes stops for seconds.** In run 5 the slowest did so four times, and looked up every record of its write-ahead log on the loop.

We had suspected locks, since that operator's loop was busy for 49 s and on a processor for 35. A profile found 1.1 s of waiting for them, 0.8 of it for the ledger's. The rest is presumably waiting for a core.
