# Theft under load: a promise that a mob could switch off

## The problem

[Notices](notices.md) protected a claim "outside overload", and while 9 honest operators were up. But a mob makes overload at will, so four thieves with a mob could
still take claims, and so could four thieves who waited for an honest operator to restart. The first we found by running `steal` together with `exhaust:land`. The second
was found by the [independent check](redesign-check.md): 85 of 89.

The machines are those of [the siege](siege.md#the-machines). Each figure is one run of `heist.json` at a quarter, with 18,750 lone claims during 15 s of attack. In the *pause*, one honest operator is stopped for 5 s of those.

| Step | Stolen in the pause | Stolen beside the mob |
|---|--:|--:|
| 1. No wait lets a junior claim in beside one that the operator has voted for | 7,778 | |
| 2. A junior's wait stretches with lateness, and a revealed claim is kept for as long | 4,461 | 8,475 |
| 3. Pledges | | 4,686, and 720 in a run of 12 s |
| 4. A source may have 32 events waiting, not 4; the client counts only on seats that still answer | 211 | 608 |
| 5. Writers have their own share of the loop; seats that refused are still used; a forger's queue is dropped | | 47 |

At 6d07ce1 the pause lost 140 of 12,692 (11 of the load's 13 parts reported), and the mob cost 3 of 18,750.

## What each step found

**1. The rule that we had blamed was a small part.** A junior claim was let in after two failed repairs, or as soon as five votes stood against the first claim, which is the liars and one honest
operator. Now it needs five against, and then either a majority or four failed coordinators (juniors.go). With fewer than five, no time will do. An operator that was away
follows the claim that more have named. That closed the case that the check had traced, and the thieves still took 41% of all claims: **the honest had never voted for those at all.** With no ninth answer the
seats' windows shut, and the claims sat in their queues while the thieves' own lanes stayed open.

The simulator objected to the rule at once, in 10 of 1,715 seeds. With one operator recovering, liars told each half of the honest that they were with it, and both halves held out for ever. From inside,
that looks exactly like a theft during an outage, so no timer can tell them apart. A limit of a minute would have passed the test, and lost every claim in a longer outage. Each side now shows the other its credentials.

**2. A thief's clock must not run while the honest cannot act.** The stretch is three times an operator's own lateness, so in an outage it outruns the clock. It did little beside a mob,
where one client's claims wait at one seat while the peers are prompt.

**3. So the seat must say that it is holding something.** We weighed three ways.

| | Cost when nobody steals | Why not |
|---|---|---|
| Every junior waits 5 s | none | An honest claim whose notice is late is junior too, and a liar's prompt flag makes that likely |
| The flag opens a commitment to the name | about 1 kB a write, and a new format of notice | The bytes were at their limit |
| Overdue claims overdraw the window | none | A mob with notices gets the same overdraft |
| **An overdue claim is shown to all, unchecked: a pledge** | none, until claims are 500 ms late | Chosen. Its notice proves who knew the name first, and it opens no slot |

Only the last was built. While writing it we saw another hole: a name was remembered as out for 2.6 s at most, so a patient thief could give a new notice and be no junior at all.

**4 and 5. The rest were late flags.** We traced a sample of the stolen names through all nine logs. The thief's claim was not junior, because the one honest seat that had been shown the name read it 300 to 500 ms late. A source could
have four events in the loop's queue, and a mob made each round of that queue long. And there was only one honest seat because **the client chose the liars**: it put any seat that refused behind the others, and liars need never refuse. In
the pause it ended up with the four liars and the paused operator, since a seat does not acknowledge a notice. An acknowledgement for every notice would let one silent liar delay every claim, so the client pings its seats, and only after a refusal.

## The last honest seat

With [a shorter notice](notices.md#choosing-k-and-d) the pause lost 2 to 5% of its claims. We had believed that they were revealed in its first second. Logs of each stolen name, at the operators and then at the clients,
showed that **they were revealed 3 s into it, or just after it**, and always to the four liars and one far honest seat. The near ones had refused the notice.

| Step | Stolen, of 16,250 |
|---|--:|
| Before | 352, 272 |
| A client leaves 200 ms for a refusal, and not only a round trip; a seat flags a claim that it turns away; a ping is answered behind the writes (8c4f8d1) | 551; 488 of 12,500 |
| The client has the near seats flag the name although they refused it, and waits 0.3 D longer while five are refusing (eac62ce) | **0, 1** |

The first three are real holes, and were not the cause. The far seat's flag had to cross the world twice while the thief's notice started next door. We did not measure the last two changes apart.

## What is left

- A flag still waits for the loop. A seat that is over 300 ms behind with a client, and is that client's only honest one, loses the name.
- Whoever can guess a name can pledge a false claim of it, and hold the race for 5 s. They could as well win it.
- An outage of more than about 15 s outlasts the stretch. The claims that were revealed in its first second, and that no operator has voted for, can then be lost. We have not measured that.
