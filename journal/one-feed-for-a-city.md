# One feed of the ledger for a city

Every mirror needs every record, which is 6 MB/s at 20,000 claims a second. [Upstreams](cost-of-a-lookup.md) cut the operators' copies to about one for each city, but only where somebody had arranged a tree by hand. The lab had, and a real deployment's default was a copy for every mirror.

| Option | |
|---|---|
| The order of the genesis file makes the tree | It does not know who is near, and a mirror cannot tell which address is its own. |
| Fetch from all mirrors and operators alike, and let the quickest win | An operator always has the newest pages first. |
| The operator sends a mirror on to another | A mirror would dial any address on one seat's word. |
| Each mirror tells its distance from the operators, as in RIP | It allows deeper trees. But a mirror may lag by only two checkpoints, and loops would have to count their way out. |
| **Each mirror tells one bit: whether it has an upstream** | |

A mirror asks the listed mirrors for their status, at first every few seconds and later once a minute. It follows the one with the lowest key among those that are live, within 15 ms, and without an upstream.
So a city is a star. Two mirrors that choose each other at the same moment both stop being candidates, and part at their next survey.

A liar can grind the lowest key. It can then keep its city two checkpoints behind, or stall it once for three seconds. It is left for a minute after that, and for twice as long each time. The others choose a second centre meanwhile, as they also do when an honest centre's link is full.

A new mirror, or one that is far behind, still fetches from all the operators. From one neighbour, a liar could send it a page every few seconds for ever.

In one run of `arklab bench` with `--wan wan.json`, 39 mirrors, two liars and 100 claims a second, a temporary patch logged where each mirror fetched each checkpoint.
The operators sent 23 copies of the first with records, and 15 or 16 of each after that. The tree that was made by hand had given 16 beside four liars. No run has filled a centre's link.

## It fell apart when a rush began

On separate machines at the full rate, all 31 mirrors that had a neighbour left it within seconds of the first claim. The operators then sent 15.5 MB/s of pages each, which was 42% of their links and about 39 copies in all. [Those runs](where-the-time-goes.md) had three causes.

| Cause | Cure |
|---|---|
| A city's centre tried every operator in turn, so its first megabytes came over far and cold connections | A relay that is a centre asks its own operator |
| Two checkpoints are one second. A centre that was once that late was left for a minute | Three checkpoints, and four lapses are forgiven, with one more in each 30 s |
| A server that had been late was not asked for four times as long, though it was the only one. One lapse thus became several | An only upstream is always asked |

A lying centre can now make its city fetch about four checkpoints in each 30 s from the operators, besides keeping it three behind.
