# Taking work off the operator's loop

**The problem.** [One shard carried 50,000 claims a second](at-the-full-rate.md#what-one-shard-carries) where the goal was 80,000, because each operator's one loop was full. Beside determined liars, a backlog took the slowest operator up to 9 s, in which it signed no checkpoint. [An earlier entry](the-loop.md) has the first attempt.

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
| A lane with forgeries has [batches of its own](../internal/core/fold/batches.go), and none while they keep coming | 61 to 84 µs, and then 50 to 54. What it spares honest lanes was not measured |
| A block that waits for a core drops the shares of a liar who is caught meanwhile | By the profile, 5 µs for each envelope that would have been tried twice |
| An envelope is hashed once for the desk and for the seat's own share | A refusal took 7.6 µs beside the loop, in one run, and then 4.6 to 5.9 |
| Shares are extended by tables of multiples | Opening took 6.2 to 6.9 µs, and then 6.0 to 6.3 |

All were timed on six cores of a busy AMD EPYC, where runs of one program differ by up to a third.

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
- **Not checking a claim whose name an earlier block has given away** would save about 2 µs a claim in `capacity.json`. It needs a lock that the loop would wait for, or one more turn for each block.
- **A shorter tag for a share's commitment** would save one block of SHA-256 in each of 13, or about 1 µs, and change every client.

Half of an honest claim is its signature, and nine tenths of the dearest are cryptography. So the whole cost falls much further only with [the assembly](../experiments/wide), which needs processors that not every operator has.

## The question for separate machines

This was written before they were started. [One shard carried 50,000 claims a second](at-the-full-rate.md#what-one-shard-carries), and its one loop was the limit. In the benchmark of one operator, that loop now spends half as much on a claim.
**Does `capacity.json` now hold, and if not, what stops it?** One machine cannot offer 80,000 claims a second to 13 operators. It takes 13 machines of 8 cores for those, and 13 for the load, with large packets.
