# Bills in the certified state

## The problem

Each seat used to [bill every claim that it entered](sponsors.md), once, from its own memory. That needs a memory of all losers, across seats, envelopes and rescues, and a seat that is killed or catches up has none.
Tabs on disk, peers' stored payments, stubs of billed records and repeatable envelopes each covered one more case. By a count of the bugs' pages, 31 harmful bugs came from this, and [the last](bugs/absent-seat-bills-again.md) billed 27 of 800 claims twice on real processes.
It also cost a sync of the keep before each bundle and each checkpoint, and the only copy of the use was in one directory.

## What is billed

| Option | Verdict |
|---|---|
| Every entry, once | The ledger keeps no losers, so nobody has the facts. A cure that asked five peers after each missed verdict still billed 10 too many in one run of five |
| Every entry, repeats too | It is exact, but a sponsor would pay for its seat's crashes and for liars' delays |
| **The names that are won** | A slot has one winner, so nothing can be counted twice, and the fold already knows it. Units are shown beside them. A losing claim costs quota, and no money |

A prototype that kept running totals in the fold's state billed exactly 360 names in 12 runs of 12, while between 371 and 605 envelopes were opened and a seat failed 12 times.

## Where the past is kept

Running totals give a period's bill only to an operator that saw both its ends. These options were argued, and only the last was built.

| Option | Verdict |
|---|---|
| Each operator archives the totals every hour | One that was away at the turn of a month gives another statement than its peers |
| The last few months in the state | The state is stored at every checkpoint. With 1,000 sponsors at each seat that is about 400 kB each time, and periods could only be whole months |
| A hash chain of closed hours, fetched from peers | It needs new messages, its own repair, a sync before the checkpoint is signed, and its own way through a rescue |
| A record in the ledger at every checkpoint | Losing claims would make the ledger grow, and a month would be millions of records |
| **The open hour in the state, and closed hours in the ledger** | Catching up, repair, mirrors and rescues all carry it already. It makes each hour's counts public, and adds one name to a shard |

A statement reads a copy in the keep, so that it needs no running operator. The copy says how far it goes, and a period that is over is refused if it goes less far.

## Whose an envelope is

A number that the seat gives each sponsor would be lost with the seat's files, and could never be used again. So the tag is a hash of the seat and the sponsor's key. It takes 8 bytes of each priced envelope's 1,000 or more, and a sponsor can find its own lines in the ledger.
A liar can invent tags, so a seat has 1,024 lines on a sheet at most.

The count depends on a bundle having tags, and not on the roster's revision. Stored bundles have none, so an upgraded operator folds its last blocks into the same state. A revision would have left all claims unbilled between the upgrade and the amendment.

## Quotas

The accounts used to be cut whenever they added up to more than the seat's allowance, which [took from idle sponsors](bugs/upgrade-spends-an-idle-quota.md) whatever a restart had lost. They are now independent buckets, and the only rule that looks at the others is that a growing one gains no more than is spare.
The certified count of units does not drain them: it comes only at a window's end, and a seat must refuse claims before that. So the desk charges a bucket when the log charges the seat.

One wrong guess: the seat's savings in the fold are no measure of what is spare just after a restart, since the last payments have yet to be folded again. A quota that was raised while its seat was stopped took all 5 claims of a test where it had room for 1. The buckets' own debts now bound it too.

## A ledger that is ahead of every state

A [rescue](rescue-by-replay.md) may keep a checkpoint whose state no survivor has. Its replay cannot draw the blocks before that one, since their names are taken, and at first it did not bill them either.
Drawing them would need the ledger as it was, and no server keeps an old tree of names. So the replay opens their envelopes, and credits the first one of each record that the ledger has gained since the state. A page's number tells that from the repeat of an older claim.

It stops counting at a block that it cannot open, since a later repeat would then pass for the winner, perhaps of an hour that is filed already. What is left is a [stated limit](../docs/sponsors.md#billing): the ledger does not say whose envelope a record came in.

## On real processes

`ark dev` had 13 operators, in draws of 6 checkpoints. A sponsor claimed 10 names a second through two seats, which were killed in turn every 8 s. This is the kind of load that used to bill claims twice.

| Run | Names | Billed | Units |
|---|--:|--:|--:|
| 7 kills, across the turn of an hour | 500 | 500 | 580 |
| All 13 killed in a draw under 95d457b7, upgraded, and the job resumed | 87 | 87 | 134 |
| The same from 691265f4 | 87 | 87 | 116 |

After the first run one seat lost both its directories. Once it was back, its statements of all 13 seats were the same as before, and the same as two other operators'.

These runs found two faults in the statement, though none in the counts. A keep whose operator had never got as far as a checkpoint gave a bill of nothing. And a list with a mistyped key lent that sponsor's name to the public's line, since both had the zero key.
