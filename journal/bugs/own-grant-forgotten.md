# Liars could make a restart look like a spare machine

**It is fixed.** No release had it.

**How it showed.** By reading the cure of [key-returns](key-returns.md), and then in the simulator. An operator asks to rejoin, and its process is killed before the grant. The next run finds that grant, sees by the nonce that it was for this boot, and asks again.
Its new request then takes the place of that nonce in the fold's state. Four liars put the request into a checkpoint, kept the epoch from ending, and fell silent. The operator was needed, could no longer tell that the grant was its own, and waited for a person. Nothing was saved meanwhile, though no machine had booted.

| Cure | Verdict |
|---|---|
| The fold keeps the granted nonce beside the waiting one | It changes the state's layout, for something that only one operator needs |
| The run remembers whose grant it was | Chosen. A run sees the grant before it can ask in that epoch, and a spare's later grant has another number |

**What remained.** A process that was killed once more did not see the granted nonce: [killed-twice-while-rejoining](killed-twice-while-rejoining.md).

**The test.** `TestAttackByMakingARestartLookLikeASpareMachine`.
