# Lanes: nobody's excess may cost another

## The problem

A review of 05ae98e froze a name with one liar, and stole nearly every claim with four, without leaving evidence. Its nine attacks had three causes. Every
client reached every operator, so all had to agree on whom to turn away. Queues and limits were shared between senders. And what happened in one slot changed
timers and trust in the others. [before-the-redesign](before-the-redesign.md) has the baseline, 9d29f01, which is the design that lost.

First the key and the log, and rosters and recovery, moved into packages of their own, with the simulator's fingerprint over 600 seeds unchanged (f38c79d). Then e8377d7
replaced the rest of `node`. [rounds](rounds.md) and [notices](notices.md) tell the other two parts, and [old-against-new](old-against-new.md) the price.

## Decisions

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What signs a bundle? | Its own signature. It leaves at once, and its signer's vote is an ordinary run | The bundle as the vote | Data needs no fsync. And a liar could pass an honest voter's run off as authorship, and have its bundle charged to that voter |
| Where does a budget apply? | On arrival: a bundle over budget is dropped | Serving a queue at the budget's rate | Queues then wait only for the processor. A bundle that five have run on is taken as a debt, so overspending cannot hide honest votes |
| How is a bundle answered? | A number in each batch and pulse | Empty runs, or counting votes | A mob can make claims that peers will not vote on yet, and so fake congestion |
| On which bundle is a vote said? | On every one that spells the record, and again when another comes | The first | The first may be a liar's, which the others never get |
| What repairs a stalled slot? | The operator says its part again, and bundles the record itself | Nudges, and plain votes that open slots | It goes through the seat's own window and budget, so it adds no new way in |
| When does a client's record enter a slot? | Once it is valid | On arrival | Garbage then holds no place that an owner needs |
| One connection to a peer? | Four: votes, records, errands, drafts | One | A lost packet or a draft stalls all that is behind it |
| Who coordinates a checkpoint? | Each in turn, skipping those that the operator itself finds absent | The last to succeed | A standing liar could list nothing for ever |

These were settled by argument. Only the chosen form of each was built, so there is no measurement of the alternatives.

## What the gang then won with

The lab's gang was rewritten against this code by someone who had not written it ([determined-liars](determined-liars.md)). It won at once, in these ways.

| Attack | Cause | Cure |
|---|---|---|
| `grind`: 400 kB/s from each liar halts one operator's loop | We priced a vote at 0.05 µs. A repeated one in a slot with 16 parked records cost 17 reads of the tree | An entry that is no news does nothing; a peer pays for its measured time in the loop (67a34aa) |
| `hoard`: valid claims, sent to one operator alone; 1.6 GiB in 12 s | It voted on all, and nobody else could | A lane with over 256 slots that fewer than five vote in is shut |
| `echo`: private copies of honest bundles | Runs that could never be read filled an honest voter's share of waiting room | The oldest give way; a bundle that would be dropped is not sent |
| `split`: a new incarnation every 30 ms | It replaced a credential without evidence | A vote that has changed is no credential |

## The same mistake, twice

**A budget for each sender is not enough, if one need of an honest sender can starve another.** Both times the symptom was a collapse with the processors half idle.

1. In the landrush's three-way races, certificates that an operator had asked for were charged as nine signatures each, though it had verified them all before. They used up
   the peer's budget for errands, and what waited behind them made more slots late. That phase's p99 was 2.2 s, with checkpoints 4 s apart. Charging for the time really
   spent, among other changes, gave 1.6 s.
2. Under `steal` and `rig` the liars complete certificates for all but one operator. That one asked all twelve peers in every race, 10,000 requests a second. The replies used up the budget
   that copies of bundles shared, so it could not read honest votes. Checkpoints stopped, operators reached 7 GiB, and no report could be made. **We first guessed** at the mob's
   watches, at asking for second records, and at lanes being shut wrongly. Mending those three changed little. Asking two peers, with a budget and a channel apart for copies, ended it (1a791e2).

## Where it stands

This is how it stood at f9cc9f5. [The siege](siege.md) has what was found next, and the guess below was mostly wrong.

Thirteen operators and thirteen load machines, 4 virtual cores each, in 8 sites with the round trips of `wan.json` averaged between them; BBR, 0.1% loss, and packets of 60 kB, which flatter TCP.
The load's addresses were trusted, and **the mob had only the liars' four addresses, not 64**. The workloads ran at their full rates, but with 25 s of attack and not 60. Single runs; p99 in ms.
The reports are in [reports/redesign](reports/redesign).

| During the attack | Lone claim | Contested | Update | Victim's update | Lookup | Without an outcome |
|---|--:|--:|--:|--:|--:|---|
| `heist`, 1a791e2 | 1,638 | 1,950 | 885 | | 565 | none |
| `siege`, 1a791e2 (10 of 13 parts reported) | 25,690 | 23,724 | 14,221 | 13,632 | 1,270 | 3% of lone claims |
| `siege`, f9cc9f5 | 27,525 | 26,870 | 11,797 | 10,682 | 913 | 10% of lone claims; 25 of 24,896 updates |
| The aim | 3,300 | 10,000 | 2,000 | 2,000 | 600 | 0.1% |

**The siege still wins on time.** It no longer collapses the registry: checkpoints go on, the honest operators that we looked at stay under 1.2 GiB and 2 cores, and in the 10 s after it stops every write
has an outcome and updates take 0.9 to 1.2 s. But the limits are missed by a wide margin, and letting backups step in for updates under congestion (f9cc9f5) did not clearly help.

Lookups had not come back to their calm 330 ms in those 10 s.

The cause is not shown. The median update takes 1.3 s, and the slowest of those sent between 10 and 22 s nearly all ended at about 26 s, which looks like one backlog that drained then. Our guess is the queue of repairs: an honest
write whose slot a liar's bundle opened waits among that liar's junk, at 320 a second, and two of the five operators that we looked at had dropped 2,500 bundles as `full`. Next we would play the gang's moves one at a time on these machines, and give updates their own share of repairs.

Two things cannot be cured that way. The default budgets let four liars add 26,000 valid claims a second, and a mob fill the honest lanes too, whatever the machines can carry. And a mob of valid
claims is told from a crowd only by its rate. Both need names to cost something.

## The full crowd

`crowd.json` at its full rate collapsed on these machines, load and operators alike, within seconds of the bell. It also killed an operator: trusted clients had used up its file descriptors, and it could not
write a checkpoint. A server now keeps some for its disk. In an operator's profile TLS handshakes (16%), serving lookups (15%) and the loop (14%) lead, and nothing dominates. That run has not been repeated.
