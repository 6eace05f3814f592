# A newcomer's dials when the registry is in trouble

**The problem.** On separate machines a newcomer dialled 13 to 15 times for a claim in a calm registry, 17 times in the siege, and 62 times beside bad leaders. That filled the relays, and so kept them slow.
Only a writer's races were rationed, and only while it had a connection. A reader raced 16 mirrors and 13 seats whenever it wanted one more server. Every failed server was dialled again every 5 s, and a reader's panel every second.

**The cure** is in [race.go](../client/internal/conn/race.go): a Client has an allowance of races, and one of single dials. A refused connection costs nothing, so a server that restarts is found as soon as before.

[The test](../client/dials_test.go) has 13 seats with three relays each, on a simulated clock. One new client keeps trying for 30 s. These are its dials: one run before, and the mean of 60 after.

| Every server | Claim: before | after | Lookup: before | after |
|---|--:|--:|--:|--:|
| gets no packet | 197 | 157 | 375 | 219 |
| takes the connection, and never shakes hands | 145 | 71 | 1,640 | 194 |
| closes each call at once | 704 | 69 | 3,160 | 173 |
| says that it is full | 665 | 167 | 838 | 113 |
| shakes hands, and answers nothing | 442 | 99 | 414 | 88 |

After 20 s of each of the first four, a write was saved within 2.2 s of the trouble's end in all of 60 runs.

**The price.** If a network drops all packets for long, and then only one of many servers can be reached, a client may need its next race to find it. That comes within 30 s, where it took 5.

**What was tried.** The panel first shared the allowance of single dials, which saved about 40 more. But bad mirrors could then have used it up, and the panel is the one rule that must not depend on them.

**A calm newcomer still dials 13 times.** It cannot know which seats are near, and [fewer were slower](the-collapse.md).

## Readers who are connected to every seat

Once `Connect` reached all 13 seats, [readers.json](../workloads/readers.json) on links of 6 MB/s refused 40% of its lookups, where it had refused 12%. It was not the dials.
A refusal sends a client's whole stream to the next server for 250 ms, so the busiest clients went round all 13. Each burst queued on an operator's link, and the allowances swung between 0.6 and 26 MB/s.

These are single runs on the simulated clock at a scale of 0.05, with 14 s of readers. At 0.04 nothing is refused, so the workload is at the edge.

| | Refused | Median, ms |
|---|--:|--:|
| As it was, twice | 40%, 46% | 639, 664 |
| No hedges while five seats are full | 41% | 561 |
| Lookups go only to the five nearest seats | 18% | 418 |
| Both | 25% | 514 |
| **The five nearest, while any seat is full: chosen** | 23% | 455 |

The last leaves a calm registry as it was. **12% is not regained.** The operator's steering still swings, since its allowance grows whenever one heavy source is refused, even while little is drawn.
