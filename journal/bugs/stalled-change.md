# Liars could keep a replaced roster's checkpoints recent

**It is fixed.** No release had it.

**How it showed.** By reading, and then in the simulator. A new client seals for the roster of any checkpoint whose time is within 30 s of its clock, and the documents say that a replaced key therefore counts for 30 s longer. There were two ways to get a later time under the old roster.

1. An epoch ends when nine report that they are done. If the outgoing operator is down, the four liars can leave that unsaid and go on signing checkpoints. Those had the present time and the old roster, for as long as the liars liked. With the outgoing key they could have read every newcomer's claim that they were shown. A nonce did not allow that, since an honest operator stops signing nonces under a roster when it hears of the next.
2. The fold keeps each seat's last clock, even when the seat gets a new key. Four liars could leave a future time behind as they were replaced, and three liars of the next roster then made a majority until the newcomers' first reports. The time never goes back under one roster, so it would also have stayed wrong. This was shown on the fold alone.

| Cure | Verdict |
|---|---|
| The fold stops the time once five seats have reported the change | It would do, but it waits for the log to say what each operator knows already |
| An operator that knows of a later roster reports no clock | Chosen for the first. It is the rule that nonces have |
| Forget the clocks at a change of roster | A state with no clock is one of protocol 3, whose rules would apply again |
| Put each clock back to the agreed time at a change of roster | Chosen for the second |

**The cost.** Until seven seats have reported under the new roster, its checkpoints are as old as the change. After a handover of more than 30 s, newcomers need a lookup for that moment.

**The tests.** `TestAttackByKeepingAReplacedRostersCheckpointsRecent` and `TestTheClocksOfReplacedLiarsDoNotAddUpWithTheirSuccessors`.
