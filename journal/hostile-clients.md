# Hostile clients

Every connection and every source had a bound. `internal/lab/flood` asks whether that is enough when there are many.

    go test ./internal/lab/flood -v                                    # a sixteenth of the connections and buffers; 40 s on 2 cores
    go test ./internal/lab/flood -v -full -run 'Conn|Slow|Unfinished'  # the default limits

It runs four operators and a mirror, with no address trusted, and stops one operator so that each of the others is needed
for every write and lookup. New clients then connect in the middle of the flood and make 9 calls: updates, claims, and
lookups through the mirror alone. Attackers, servers and clients share one process on 2 vCPUs of an Intel Xeon, model 207,
so the times say little, and memory includes the attackers' ends of the connections.

## Results

Time for the 9 calls, and growth of live memory, against an operator / against the mirror. One run each.

| Flood | Before (c0c4630), 256 places | After, 256 places | After, 4,096 places |
|---|---|---|---|
| More sources than places, idle or half open; an operator restarts | **shut out** (given 20 s) | 1.3 / 1.2 s; 12 / 11 MiB | 1.6 / 1.3 s; 223 / 225 MiB |
| Readers that read nothing | 0.3 / 0.2 s; **700 / 1,298 MiB** | 0.1 / 0.2 s; 15 / 18 MiB | 4.0 / 6.3 s; 464 / 452 MiB |
| Unfinished and oversized messages | 0.1 / 0.2 s; **215** / 66 MiB | 0.1 / 0.1 s; 19 / 23 MiB | 7.0 / 0.3 s; 568 / 424 MiB |
| Bad signatures, for the honest clients' own slots | 6.4 s; 18 MiB | 2.6 s; 7 MiB | |
| 20,000 valid claims | 0.9 s; 174 MiB | 0.4 s; 134 MiB | |
| Watch, Peek, History, Pages and Ask together | 9.2 / 6.2 s; 326 / 156 MiB | 5.6 / 1.9 s; 146 / 52 MiB | |

The memory of the first column was measured with some garbage in it: see below.

## What was wrong

- **A full gate stayed full.** Whoever took the places first kept out everyone, restarted operators included. Shrinking each
  source's share only raised the price to some hundreds of addresses. Now a newcomer displaces the oldest connection of a
  source with many. A connection that proves an operator's key leaves the count; a seat has 8, and 128 MiB of buffers.
- **The bounds multiplied.** 4,096 connections of 17 MiB are 68 GiB, and 129 GiB at a mirror. A sixty-fourth of that limit
  for each would cut off honest mirrors, so they share one pool (`buffer_bytes`, 256 MiB). Beyond it, the connection with the
  greatest bytes × time is closed. TLS may gather 40 KiB without a result, and Linux keeps 256 KiB unsent.
- **The pool was not enough**, which only `-full` showed. Thousands of handlers each held a reply not yet counted (2,332 MiB),
  so 8 reads now run at once, and records are read ahead of their statements only up to 32 MiB. And closed connections kept
  their half messages until their goroutines got to run (1,258 MiB, 37 s), so large messages now wait for that.
- **Found by reading.** Peeks and watches could fill the queue that writes shared, which then refused them: writes have their
  own, and a stranger's connection has one request in the loop at a time. One source could fill a lane for pages, or all the
  room for lookups: sources take turns at pages, and one with 16 names or fewer under way has room set aside.
  Refused records, peeks and long histories now cost budget.

With every place taken, clients can make a server hold about 320 MiB of buffers and 55 KiB for each connection: under 600 MiB
in these runs, besides open slots and the ledger. The collector's headroom comes on top.

**Our wrong guesses.** The first floods passed on the old code: the kernel's buffers swallowed the replies, and half-open
connections timed out and let honest ones in. They were made harder until it failed. Then the heap's size, read after a
collection, failed the new code by counting garbage: 220 MiB where 110 were live, and under 90 with the world stopped. The test now
reads what was live, against the same limits.

## Disks

On a real operator, a failed fsync and a full disk each make `Run` return that error. No batch or receipt had left that was
not on the disk, and the operator rejoins unconvicted. With a byte flipped at the start, middle or end of its log, in its
pages or in its checkpoint, it recovers and answers every lookup rightly. Nothing needed fixing.

## Not shown

- The valid claims are too few to cause lasting overload. Shedding is by lot, so it hits honest claims as often as others.
- A mirror is one source to the operators, and its readers can use up that budget unless the operators trust it.
- An operator that catches up takes its turn for pages like any source. No test floods a long catch-up.
- Bytes received are not rationed, nor are all sources' handshakes together. Enough addresses can take the processor.
