# A lying leader stayed in office while it added over a second to every claim

**It is fixed.** [The race](../judging-the-leader.md) is meant to hold a leader to `Slack`. Two attacks got round it. Neither bears on safety.

The figures are the 99th percentile of claims in the simulator, at 4,000 a second across the world beside four liars. With a leader that is honest it is 0.60 s.

| Attack | Before | After |
|---|---|---|
| Seat 1 gets every block at once. The rest get every other block at once, and the others 0.7 s late | 2.15 s | 0.60 s |
| One operator gets a false block at each height, and the liars vote 0.4 s late | 1.63 to 1.69 s | 0.73 s, or 0.59 s where the leader is convicted |

**Every other block.** An operator asked its peers for blocks only if they had prepared a greater height than any that the leader had sent it. Any high block, even a false one, hid the gap. It now asks a peer that has prepared a block whose digest it lacks, and goes on asking while that peer is the first to bring them.
That also replaces the rule by which a block that was passed on stayed owed, which no test missed.

**False blocks.** With one honest operator unable to prepare, nine votes need a liar's. The race does not judge the time that votes take, so that a slow voter cannot depose a leader, and the other eight were content.

| Cure | Verdict |
|---|---|
| Judge the votes too | One slow honest operator would depose every leader |
| Prepare no block without the leader's signed prepare | Every block would wait for the later of two connections, to guard against a rare lie. Not tried |
| Depose any leader against which there is evidence of any kind | It worked, but the scripted liars of the simulator sign beside their machines, so every one was deposed at once and the attacks showed nothing |
| After one false block take only signed ones, and depose a leader that has signed two for one height | Chosen |

**The tests.** `TestAttackByDallyingWithEveryOtherBlock`, `TestAttackByFalseBlocksAndLateVotes` and `TestAttackByShunningForMinutes`.
