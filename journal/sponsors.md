# Sponsors: dividing an allowance, and billing for it

Quotas still work as this page says. Its tabs and stored use have given way to [certified bills](certified-bills.md).

## The problem

[Each seat's allowance](opening.md) went to whoever came first, so a mob could take all of it, and an operator had nothing to sell. Spoilt envelopes made that free: they are never paid for, but hold allowance until their bundle lapses.

## The decisions

None of the alternatives was built. They were rejected by argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a quota? | A token bucket that is one fraction of the seat's rate and burst, and fills by the agreed time when the seat's does. The levels then never add up to more than the seat has. A property test holds each to a bucket that knows nothing of the others | A count for each calendar day lets the first comer empty the seat's bucket, and so block the rest. A bucket on the machine's clock would fill inside a draw's window, when the seat's does not |
| Quotas beyond the allowance? | All shrink in proportion | Refusing the file would fail when the roster lowers the allowance. Serving the first comer would break every sponsor's guarantee |
| Does the public borrow what is unused? | No | Whatever it borrowed would be missing when the sponsor came |
| When is an account charged? | When the log charges the seat. Until then the price is held | On admission, hedges and lapsed bundles would need refunds, and a crash between the two would overbill |
| Where is use stored? | In the keep, four times a second, as one file for each day that is replaced whole | In the write-ahead log it would be exact across a kill, but die with the data directory, and add to every vote's fsync. Appending deltas can count one twice after a sync that fails and yet has written |
| How is a sponsor known? | By its key in the TLS handshake, with the operator itself | A signed voucher for each envelope costs a verification, and can be replayed with spoilt shares. A relay's word would let a stolen relay spend every quota |
| How does a client know its seats? | It is told them | Showing the key to all 13 tells four liars which registrar is behind each envelope. Asking by a hash of the key lets anybody list a seat's customers |
| How is the list reloaded? | It is read twice a second, and must read the same twice running | A signal needs access to each shard's process. One reading could take a half-written file for a short list, and give the rest to a mob |
| A bad list at a start? | The last good one, from the keep | Refusing to start would turn yesterday's typing error into a lost voter at the next crash |

## A bundle was paid for twice

The next epoch inherited any bundle with an envelope that was not yet due, and the gate charged its whole price again. One envelope that liars kept in doubt could so double the cost of a whole bundle at each end of an epoch.
A bundle that has paid is now left behind, and the desk bundles only the rest again. The seat pays twice for just those, and the desk remembers the last 65,536 or more billed envelopes so that the sponsor does not.

A restart did the same. That showed only on real processes: after a kill in a draw, 30 claims were saved and the seat had paid for 552. The write-ahead log keeps a bundle until its draw, but the fold forgets the tally after three checkpoints.
So the restarted seat sent its old bundles to peers that had dropped them, and those gave new receipts. It now sends no priced bundle that it has read back with its receipt. The simulator reproduced the fault before the cure.

In the same run the client gave up 1,970 claims as rationed, because twelve seats had nothing for the public while its own was restarting. It now needs that word from each sponsoring seat.

## One run on real processes

`ark dev` had 13 operators on six cores, in draws. Only seat 0 gave anything out: 6,000 to one sponsor, 2,000 to another and 2,000 to the public.

| At once | Saved | Billed |
|---|--:|--:|
| 5,000 claims of the public | 2,000 | 2,000 |
| 3,000 of the small sponsor | 2,000 | 2,000 |
| 3,000 of the large one, a second later | 3,000 | 3,000 |
| Then 2,000 more of the large one, with seat 0 killed at its first payment | 2,000 | **1,762** |

The seat paid for exactly 9,000. The other 238 were under way at the kill, or not yet stored, and the seat bears them. Storing each bundle's payers before it is sent would close that gap, at the cost of an fsync in every claim's path.

## Tabs on disk

[A restart spent another sponsor's quota](bugs/restart-spends-anothers-quota.md), so each bundle's payers are now stored before it is sent.

| Option | Verdict |
|---|---|
| Wait for the open tabs at a stop | It does nothing for a kill, or for a catch-up |
| Store them with the books, four times a second | A kill loses most of what is under way |
| Bill when the bundle is sent, and refund it if it lapses | An operator that is cut off would bill for all that it sent into the void |
| A count of each seat's payments in the fold's state | It would be exact, but changes every checkpoint's hash, and so needs a new protocol |
| Store them first, and settle them by the blocks that are folded again, or else by the allowance | It was built. The allowance shows a sum and not its bundles, and nothing once it is full, so [bills were short](bugs/bill-loses-use.md) |
| **Store them first, and settle them by the blocks that are folded again, or else by the word of five peers** | A seat with sponsors replaces one or two files of its keep before each bundle of claims, and every operator one before each checkpoint that has a payment |

## What is left

- Sponsors and the public share one lane and one window, so a mob can delay a sponsor's claim in the queue, by `Patience` at most, though it cannot have it refused for want of quota or room.
- A stranger who is sent away from a seat with relays has its address fined for a second. A sponsor at the same address keeps its connections, but cannot make a new one meanwhile.
- A client is not told that a seat does not list its key. The operator sees that in `sponsor_connections`.

## Counting on the loop

Latencies are counted in plain arrays of the core, and reach Prometheus in the snapshot that the loop already publishes 50 times a second. A write adds one binary search among 17 bounds, and no lock or allocation.
The time of an fsync is taken in the goroutine that waits for it.
