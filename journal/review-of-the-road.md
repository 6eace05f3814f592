# An independent review of the road

A language model that had not written them read the changes made since [the last review](review-of-the-third-core.md): the road that lanes share, the cheaper change of view, rest, the client's restraint under overload,
relays, prefixes, upstream mirrors and trials of a link. The attacker was given four operators, any number of mirrors and clients, and such delays as each promise allows. Each suspicion was turned into a failing test before anything
was changed. The times below are single runs on a simulated clock. Nothing here was run on a cluster, and **no cure has been measured under load**.

It found no way to two owners, a stale answer, a fork or a sealed name. It found seven ways to hold up writes, lookups or an epoch. All seven are cured, with no new timer.

## What won

The most harmful come first.

| | The attack | What it achieved | The cure | Test |
|---|---|---|---|---|
| 1 | Lying mirrors say "overloaded" whenever one name is asked for. A reader gave up once more *servers* had refused than operators can lie, and a prompt refusal earns no ban. | 10 of 10 lookups of that name failed, while the same mirrors served all others. It takes no operator's key. | Only operators' refusals end a lookup. | `TestMirrorsCannotCensorANameByRefusingIt` |
| 2 | One liar says a leave for an epoch's first view, late. Nobody else leaves for that view, so it looked as if nine had been slow to enter, which counts as five changes of view. | Four lying leaders in a row held a claim for 27.5 s. It now takes 6.2 s. A liar can begin a new epoch by rejoining, and so do it again. | A slow entry counts only in a view that the operator saw begin. | `TestAttackByLeavingForTheFirstView` |
| 3 | Liars keep five operators' queues full of repairs that are next for their names, and have a chain of 30 versions certified early behind those. Only one version of the chain is ever next, and it goes by chance. | With lanes of 10 updates a second, the epoch took 41 s to end, and now takes 3.1 s. A change of roster or a rejoin waits for that. | While an epoch is closing, what was endorsed early is repaired first. | `TestAttackByCrowdingOutTheRepairsThatEndAnEpoch` |
| 4 | While a liar leads, the liars show five operators large reports for 70 s. Those five relayed the whole backlog to the next leader at once, on the channel of votes. | 16 MB, by `Size`, of one seat's reports left in the view's first second. Four seats' worth is more than a message or that channel's queue may hold. The stall that should follow was not run, since the simulator's links have no rate. | No report is relayed before the leader could hear it. | `TestABacklogIsRelayedNoFasterThanALeaderHearsIt` |
| 5 | A mirror drags out a burst of 1,000 lookups, so that the reader hedges them all, far beyond its credit. It then leaves out one name. | Each of five lookups of that name failed, 10 to 18 s later. At that reader's rate the debt takes minutes to pay. | Once a second, an ask that has had half of its time is hedged with no credit. | `TestAMirrorCannotCensorAReaderThatItHasPutInDebt` |
| 6 | Liars save up 2.5 s of false updates at five operators, and then give their receipts. The other four fetched those, and charged them to the road at once, which closed it to every lane. | An honest update took 1.55 s, and now takes 150 ms. Saving up had not delayed early certificates before there was a road. | A copy is paid for in the turns of its own lane. | `TestAttackByChargingCopiesToTheRoad` |
| 7 | The four nearest seats sit on a burst of 200 writes. The client took that for a stall, and spread its few hedges over all the writes, so that hardly any reached a fifth seat. | Claims took up to 21 s and updates up to 13 s. Both now take under 8 s. | The probe is the newest write that waits, and is never put off again. | `TestLiarsCannotPassForAStall` |

Most have one cause. **A rule that spares a slow registry must not take its evidence of slowness from those who may lie.** Refusals, leaves, copies, debts and silence could all be supplied by the attacker.

The first cure has a price. When honest mirrors really are full, a lookup now goes on until five operators have refused it too, where five mirrors used to end it.

## What did not work

The first two were run. The rest is by reading, and is no proof.

- *One lying seat against the client's rule for stalls.* A spot check found it out, and the burst took 0.9 s.
- *Liars who give way at the second seat.* That burst took under 5 s. They do better to wait for the fourth.
- *Prefixes.* A statement demands the highest version under a prefix, so a collision can only make a lookup fail.
- *A false `Heard`.* Only the leader's is used, and a leader that overstates it loses its own view. After a restart it is sent everything again.
- *Fair queueing.* A lane that has been idle gains no credit, and no seat can put a bundle into another's lane.
- *Putting off copies.* A bundle is missing only once five honest operators have it, so liars cannot invent two late lanes, and the wait ends after `Patience`.
- *The bound on a bundle.* An honest desk exceeds a full bundle by one write at most, which the bound allows.
- *The desk's order.* A write's turn is at most `Patience` away, so newcomers cannot overtake it for ever.
- *Rest.* Any tally ends it, a leader never rests, and the end of an epoch needs no tick.
- *Upstreams and relays.* Pages are verified, a mirror that is three checkpoints behind turns to the operators, and a relay counts only as its own seat.
- *Trials.* The host sets the rate of what it sends, takes one at a time, and rations each seat.

## What is still open

None of these was run.

- **A leader that reconnects is sent the whole backlog** of attack 4 at once, by `Log.Recap`. No way was found for liars to cause that.
- **Four liars and one full honest seat make a new client shed its writes**, though eight seats may have room. A liar can name a rest of 60 s, so it need refuse only once a minute.
- **Liars can push a copy of an honest bundle** to an operator that has heard nine receipts for it. If the bundle then comes too, that lane pays for it twice there, which matters only while the road is full.
- **Where the rules are very narrow, one bundle is seconds of the road.** The bound allows one write of 64 kB beyond a full bundle. At 10,000 bytes a second that is 0.9 s of the road for each liar; by default it is 30 ms.
- **A mirror that has used up a reader's credit can offer decoys** for the one hedge a second that needs none.
- What [the last review](review-of-the-third-core.md#what-is-still-open) left open was not tried again.
