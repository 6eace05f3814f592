# A restart without a rejoin, and the ration of rejoins

**The problem.** Every start of an operator ended an epoch, since its disk might have been an old one. That held everybody's writes up for about 0.6 s. To keep liars from doing so at will, a seat could rejoin three times and then once in 30 checkpoints, which also took an honest registry out for 11 to 18 s from its fourth restart in a row. And four liars, taking turns, still ended an epoch about every 4 s, for ever.
A leader that was stopped in order cost as much as one that crashed, so an upgrade in the order of the seats held claims up for about 2 s at 12 of 13 restarts.

## The grant

[A note in the machine's memory](note-in-memory.md) shows that the log is the one that the last run left. If that run was proven, the next is too. The note holds a *grant*: the seat's nonce, and the newest roster.

| Rule | Without it |
|---|---|
| The grant is kept only once the log durably stands in the epoch that proved it | An old disk is granted, and is killed before it has noted the new epoch. With its ledger lost as well, the nonce would let it speak in the epoch before |
| It names the newest roster | The seat may have gone to a stand-in and come back while the process was down |
| It is withdrawn before the operator acts as unproven | A kill would undo the doubt |
| It lapses after a minute | The note cannot show that the key has not run elsewhere |

A lapsed grant leaves the log *intact*. The operator then asks to rejoin, but may vote if it is needed. Making it wait for a person too would have stopped a registry whose processes were merely down for two minutes.

Little of the core had to change. A leap over missed checkpoints already began a term from the stored frames without a rejoin, so the restart is the same path.

In the simulator, ten kills in a row of all nine honest operators, beside four silent liars, each take under 1 s to a fresh lookup. With the grant ignored the first takes 2.8 s.

**A registry does not start by itself after a power cut at five machines, even once all 13 are back.** The model has the tempting rule, "a disk may vote once every peer has answered", as a case, and it loses a write in ten steps: the vote that the disk has forgotten was heard only by liars.
A safe form would mark a doubtful operator's votes in its signed headers, and demand all 13 for any quorum that uses one. That changes what three verifiers accept, for an event that needs five independent machines to boot at once, so it was not built.

## Handing over

| Option | |
|---|---|
| The leader's own complaint ends its view | An honest leader complains of itself whenever a report is late, so liars and a slow network would depose it with no quorum |
| A signed resignation | A new kind of entry and of quorum, for something that needs no proof |
| **`leaving` in the pulse counts as a long silence** | Chosen. It is one line, and also skips a next leader that is leaving |

In the simulator, with 20 ms between operators, no claim of a rolling upgrade in the order of the seats takes 0.5 s.

## The ration

Honest rejoins are now rare, so a seat's third in a day waits for 30 checkpoints, and later ones for 60.

| Option | |
|---|---|
| One ration that all seats share | Liars use up the turn of an honest seat that has rebooted |
| Each operator delays its `done` by a count of its own, and the fold stays as it is | It needs no point of upgrade. But an operator that has restarted has forgotten its count, says `done` alone, and endorses nothing early for minutes. Beside four silent liars that puts every update through the log. The cure for that was a second round of hints |
| **The fold accepts every request, and the epoch closes when one has waited long enough** | Chosen. All who wait are let in together, so liars' requests can only hasten an honest one |

The wait counts from the beginning of the epoch, and not from the seat's last rejoin. So four liars get one end for each wait, and not four. The first two rejoins are free, because a wiped operator may be killed as it returns.

Nobody waits while the shard is idle, which removed the rule that kept a shard from resting while a seat was waiting. **A wrong guess:** "idle" was first "has no tally". But every epoch begins with none, so a request in a liar's first report would always have been due. It now also takes three checkpoints.

**Doubling up to 600 checkpoints was built, and taken back.** The check of the promises on real processes killed a wiped operator twice, each time just as its rejoin was granted. It waited 32 s and then 64 s, where it is promised a return within a minute. Each such kill costs a new rejoin, since the nonce dies with the process.
Keeping a waiting request's nonce in the machine's memory would cure that, and [killed-twice-while-rejoining](bugs/killed-twice-while-rejoining.md) too. The wait could then double further. That is a new rule of safety, and has not been tried.

**What it does not do.** Four liars have eight free ends, then four about 17 s apart, and then one every 35 s for ever, where they had one every 4 s. A benchmark of one minute sees most of the old harm. Only a cheaper end of an epoch would change that.
