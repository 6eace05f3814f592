# A flight for each seat's own link

**It is not kept.** [The patch](../experiments/admission/flight.patch) applies to 3bce7f8b.

## The problem

On separate machines a seat's window sawed between 250 and 3,000 claims, and only about 10,000 a second became due. Pings out of the same operator took up to 3 s, so its own link was full: it carries each claim twelve times. The simulator's rushes had queues only on the way in.

A window hears of a queue when claims are finished, over a second later. It is released at the lane's whole rate, and during a jam it shrinks with what is held, to a tenth of its size.

## What was tried

A *flight* bounds the claims that lack nine receipts, and is steered once in each round of those. [The trial](../experiments/admission/uplinks_test.go.txt) is the simulator's rush with a narrow link out of each seat, a leader that dallies, and four liars who fill their lanes.
`bad` offers 20,000 claims a second on links of 38 MB/s. `siege` offers 8,000 beside a mob's 50,000, on links of 25. With noise, some seat stalls for 0.1 to 0.4 s about every 1.5 s. A cell is the thousands of claims bundled in a second, and the newcomers' p99 in seconds, in one run.

| | `bad` | With noise | `siege` | With noise | Why not |
|---|---|---|---|---|---|
| Windows alone | 13.6, 2.7 | 10.1, 3.8 | 6.7, 5.6, and 7 falls | 8.4, 5.0, and 10 falls | |
| A flight, and windows that heed no gauge | 20.9, 1.4 | 18.5, 1.8 | 12.4, 1.8 | 10.0, 3.6, and 1 fall | With a gentler cut, seven rushes beside a slow operator or after a pause failed |
| A flight on top of the windows | 21.6, 1.7 | 14.8, 2.8 | 7.9, 3.7, and 1 fall | 9.2, 2.7, and 1 fall | It gains less, and a pause failed |
| Windows heed only a hidden queue | 20.0, 1.5 | 18.6, 1.7 | 11.7, 2.0 | 10.1, 3.0, and 2 falls | Its successors ran at the full size: see below |
| The flight heeds only the seat's own queue, which is the patch | 21.7, 1.8 | 11.6, 3.2 | 8.2, 4.2, and 2 falls | 7.0, 3.1, and 2 falls | It gains least, and two rushes failed |

**At the full size the flight throttled seats for nothing.** Busy loops put 50 to 130 ms into the gauge while the links had no queue. With an aim of 75 ms the seats bundled 11,000 claims a second, and with one of 200 ms about 20,000. One host withheld cores in those runs, so they are rough.

## What was learnt

- The gauge adds a link's queue, which fewer claims would cure, to a loop's, which more refusals make worse. A flight needs the first alone, such as TCP's own round trip to each peer.
- A flight that starts at the lane's rate overfills a narrow link once, which is enough to depose a leader. It must grow only as it is used.
- A controller that never empties its queue comes to take that for distance, by 10 ms in each second.
- The rushes beside flatterers pass by luck. With windows alone, `TestRushBesideASlowOperatorAndFlatterers` lost a leader for two world seeds of six, and with a flight for three. A hidden queue is noticed only when it is 0.5 s long.
