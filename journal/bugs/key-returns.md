# A key that came back to its first machine voted beside its own votes

**It is fixed.**

**How it showed.** By reading, and then in the simulator. An operator's process is stopped, and a spare machine takes the key over with an empty disk. It rejoins, and votes in the new epoch. Later the spare is stopped, and the first machine, which has not booted, is started again.
Its grant had lapsed after a minute, but the note in memory still called its log intact. So once it seemed to be needed, it voted in the spare's epoch. If only liars had heard the spare, no peer could stop it. The key never ran twice at once, and nobody vouched.

**The cause.** The note shows that the log is the last which the key wrote on this machine, and it was taken to mean anywhere.

| Cure | Verdict |
|---|---|
| The note lapses with the grant | Five processes that are stopped for a minute would need five people |
| Distrust the disk whenever the seat has been granted since the log's epoch | An operator that is killed while it rejoins finds its earlier run's request granted, and would need a person. The simulator shows that beside four silent liars |
| The same, unless the granted nonce is of this boot | Chosen |

**The fix.** A spare cannot vote without a grant, and the fold's state shows every grant. A nonce begins with four bytes that name the machine's boot. An operator does not vote on the word of its memory in an epoch that its log has not reached, if another machine or boot has been granted since. A vouch lifts that.
The fold keeps a seat's `granted` when it accepts the next request, since the returning operator's own request would otherwise wipe out the sign.

**What remains.** A key that returns within a minute still has its grant, and answers readers in the old epoch until it sees the new one.

**The tests.** `TestAttackByAKeyThatReturnsToItsFirstMachine` and `TestOperatorsThatAreKilledAsTheyRejoinNeedNobody`.
