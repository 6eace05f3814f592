# A backlog waits

## The problem

[At the full size](where-the-time-goes.md), the fall of four leaders left 80,000 claims, and a desk had room for 2,250. It refused the rest, at 8,000 a second in each operator's loop, and clients asked 17 times for each claim.
A client that had been refused held its claims back, for up to 25 s. So the registry had most to do just when it should have been draining, and it did not recover.

A crude patch let the desks hold 8 s and ignored the windows. Every claim then had an outcome, but the p99 was 6.3 s. The trace showed why: **honest seats bundled each claim 1.46 times, and each update 2.4 times.**
Half of the claims' duplicates were hedges that were bundled before the first seat's bundle had come. The other half were backups of honest bundles whose receipts were merely late. Both grow with the queue that they feed.

## The design

| Question | Weighed | Chosen |
|---|---|---|
| Where does a backlog wait? | At the relays, with the desk pulling by credit. That needs a protocol, a second fair queue, and a way to tell relays which hedges peers have bundled | At the desk. A place there costs two heap operations |
| What waits? | Writes, as before. A mob that had seen a write could then put it into its own long line, so a write had to be passed from source to source | Tickets. A write goes when any of its tickets comes up |
| When does a source pay? | On arrival, as before. An honest client then pays at five seats for what one bundles, and a mob only at one | When this seat bundles the write |
| In what order, within a source? | Newest first once a line is late. The registry would look well at once after an overload, and a bulk job's oldest writes would starve | Oldest first |
| What of a caller who will not wait? | One rule for all. `Submit` would then take 10 s to report an overload | The client says whether it is patient |
| When is allowance set aside? | On arrival, as before. With a long queue, whoever sends fastest would hold it all | When the write is bundled, so the fair queue divides it |
| Who refuses a mob? | The desk, for each claim | The desk bars the source for up to a second, and its relay or porter refuses it meanwhile |

## Five seats and one bundle

Three things keep seats that hold the same claim from all bundling it.

1. **A hedge names the seats that came before.** It is held for the measured queue, unless all of those are known to lure. While bundles are 100 to 400 ms late, that takes a claim from 1.91 bundles to 1.04, and the p99 from 1.6 s to 1.2.
   Since [feeds](feeds.md) make claims wait at the first desk too, that became 1.23. Holding for half as long again gives 1.15. Leaving a claim that has waited to the later seats gave 1.17, and was not kept.
   At first it was held once for each seat. At the full size, a newcomer behind four liars then waited at the desk for 0.4 s in one case of ten, since liars who drop claims in silence are never known.
2. **In a backlog a seat begins with what it was handed first**, and takes its hedges in a random order. Two seats that take one line in the same order catch up with each other, since each skips what the other has done, and from then on bundle the same claims.
   A hedge is put back by 2 s for each rank, and up to 2 s at random. In the rush below, 1 s gave 1.21 bundles for each claim and 0.4 s gave 1.28, against 1.14.
   It also puts its whole line back, by 16 claims for each rank, which took 0.5 s off that rush's p99. At first that held for a newcomer too, whose fifth copy a mob of 1,000 addresses could then hold up for 13 s, by arithmetic.
3. **A peer's bundle is waited for as long as lanes usually need.** A seat used to go by its own bundles alone. On a full road an idle lane is quicker than a busy one, so it took honest peers for liars, and then shunned them for seconds.

`TestRushDrainsAfterAStall` holds back all bundles for 4 s at 20,000 claims a second, beside four silent liars. With the first two, a claim was bundled 1.20 times, and with all three 1.16 times. Nothing was refused, and the p99 was 5.0 s.
About 0.06 of that was sent in the first second of the stall, when no seat can see another's bundles, and the figure moved between 1.13 and 1.24 with any small change.
So a hold now also lasts for as long as the seat's own bundles are overdue. That gave 1.10, and a p99 of 4.8 s. All these figures are without the seats' windows.

## A busy client

With the backlog waiting, the slowest 1% at the full size were the claims of each city's busiest client, whose third seat was asked 3 s late. A client with many writes under way stretched its pauses, in case its own link was what delayed them. A backlog in the registry looks the same.

A ping behind the writes tells the two apart. But two liars who keep their replies back look just like a full link, so up to four late seats are set aside, and the link counts as full only if a fifth is late too.

| | Before | Counting the writes that no ping has covered | And pausing for as long as a late ping takes |
|---|--:|--:|--:|
| The slowest write of 500 a second, behind four silent seats, if the registry takes 3 s | 8.4 s | under 3.6 s | under 3.6 s |
| Copies of each claim, for 1,000 at a time on an uplink of 300 kB/s | 3.7 | 4.2 | 2.3 |

These are `client/uplink_test.go`, with two or three runs each. The old rule had never been measured on a narrow link, and did little there.

**Not done: fewer copies for a client that stays.** Under attack every claim takes a second, so every client is wary and sends five. To stay with two seats for longer, a client would need to know that those are carrying its claims. Only time shows that, and liars could then add whatever it allows.

## At the full size

Each row is one run on [separate machines](where-the-time-goes.md), of a shortened workload, from 22 s on. The builds differ in their lanes and loops too, and the hosts withheld cores in all of them.

| Run | Bundles for each claim | For each update | Asks for a typical claim | Its refusals |
|---|--:|--:|--:|--:|
| `bad-leader`, with the crude patch | 1.46 | 2.39 | 5.1 | 0.1 |
| `bad-leader`, with the holds and the longer waits | 1.13 | 1.32 | 5.1 | 0.1 |
| `bad-leader`, later, with no brake | 1.12 | 1.37 | 5.0 | 0.0 |
| `siege`, later | 1.24 | 1.23 | 5.3 | 0.1 |

Many of the updates' duplicates were repairs. Five seats owed one for each update that a liar had lured, and none of them looked at the honest bundle that was already carrying it.

On the simulated clock, at 0.02 of the rate, five operators paused for 15 s. The backlog then drained at the road's whole rate, in about 16 s. But a claim that was refused after 10 s went to the back of its own client's line. In two runs, 5 and 30 of the pause's 6,000 claims had no outcome within 30 s, and the others' p99 was 27.5 s.
A client now says that a write is overdue, which puts it first in that line. In one run all then had outcomes, and the p99 was 21 s.

## What stands in the way

- **A mob gets all that the honest leave, so a siege runs at the registry's limit.** In the last row a typical honest claim took 1.9 s, of which 0.15 were at the desk and 0.51 in its receipts. The p99 was 3.2 s.
  A seat could serve the sources that overflow their lines only while it sees no queue. We did not build that. A mob need only keep its lines just short of full, and honest clients would be throttled after a long stall, as the windows did.
- **A fair queue puts a whole backlog on the busiest clients.** In the third row a typical claim waited at the desk for 0.3 s, and the slowest 1% for 5.9 s. None of those was a newcomer's. Serving all in the order of arrival would even that out, and give the lane to a mob.
  At one seat, a city's busiest client asks for about as much as an address of the siege's mob, so we saw no rule that tells them apart.
- **The siege misses 1.2 bundles for each claim.** Our reading is that a busy client's claims wait at its first seat for about as long as its hedges are held, so that both bundle them.
- **A hedge behind liars who drop claims in silence waits for its hold**, which is 0.3 s while the queue is 0.2 s. A seat learns only of liars who lure.
