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
