# The liars of the third core

The old liars attacked notices, pledges and rounds, and none of those is left. Figures from liars that no longer know where to push would flatter the new core. So they were written
afresh, by a reader who had not written the core and who read it in order to beat it.

## The frame

A liar is still an honest operator whose connections pass through `internal/lab/liar`, so no flag can make `ark` lie. The hard part is that a determined liar must give other receipts than
the honest code inside, and leave no evidence.

| Option | |
|---|---|
| Deceive the honest code only through what it hears | It would never contradict itself. But it cannot be made to give a receipt for a bundle that does not exist, or for one that the liar has made up for its own lane |
| A leader and a reporter of the liar's own | It would have to hand over to the honest code at `until_s`, in the middle of a view |
| **Replace each report by one with the same number, and sign it under a batch number that the honest code never reaches** | Chosen. The numbering survives the end of the attack, and the seat is of use again at once |

A seat that leads puts its true reports into its blocks, so it retells none. One that comes to lead with retold reports still undecided withholds its blocks, and is deposed.
A liar that was killed used to forget what it had retold, and was convicted after its restart in the runs below that kill all 13. It now keeps a diary on disk. That is not synced, so a real power cut can still convict it.

The two packages have 2,500 lines without their tests, where they had 3,400.

**They have teeth.** Five equivocators fork the log: each half of the honest decides its own chain, and 31 to 35 of 40 races got two certificates. Five thieves steal. Four steal a name of their
dictionary that was looked up first, and no other. Our first try at a fork was to have owners sign twice across a partition. It found nothing, since both records reached both sides, and then nobody endorses either early.

## What each move achieves

Single runs of 15 or 30 s, on 7 cores of a shared and very busy AMD EPYC machine, with `wan.json` on loopback. The load was 130 claims, 30 updates and 200 lookups a second. Even that kept five
of the cores busy. The times are those of uncontested claims, in ms. *Before* and *after* refer to the mends that the first runs led to.

| Move of four liars | What it does | p50 / p99 before | After |
|---|---|--:|--:|
| `silence` | looks well and helps with nothing. Every other move includes it | 840 / 950 | |
| `dally` | leads as slowly as leaves one honest operator content | 1,390 / 1,520 | |
| `shun` | as leader, shows its blocks to only five of the honest | **3,080 / 6,460** | 880 / 1,070 |
| both | | **4,230 / 8,650** | 1,650 / 2,040 |
| `litter` | reports receipts for bundles that do not exist | **2,260 / 4,980, and 5 views** | 910 / 1,110 |
| `litter`, `bypass` | and keeps those reports from the leader | | 930 / 1,290 |
| `nag` | claims to have missed everything. The links carry 51 MB/s, against 19 | 880 / 1,060 | |
| `starve` | fills its lanes, for five of the honest only, and refuses copies. Lanes at a fifth of their rate | 1,670 / 2,950 | 2,130 / 2,880 |
| `straggle` | one gives its receipts late, to pass for an honest operator with a long queue. It came with [the gauge](admission.md), and gains nothing while the log is within its time | | |
| `lure` | shows a client's write to too few, and claims the credit for it. Updates: p99 2,180 | 1,000 / 3,380 | |
| `land` | a mob fills every desk with hollow envelopes. Lanes at a tenth | 960 / 1,190 | |
| all of `delay` | lanes at a tenth, and a liar leads first | | 3,060 / 6,520, and 5 views |
| all of `exhaust` | the same | | **13,040 / 24,250. 82% had no outcome** |

- **`shun` found a bug.** An operator that lacked blocks asked for the chain that ends at the newest decision. By the time of the reply there was a newer one, and it threw the reply away. Loopback without delays hides that.
- **`litter` deposed honest leaders.** Each report reached the leader twelve times over. Reports are now relayed only when a block has not shown them, and are heard at a lower rate.
- **`exhaust` wins on this machine, and we do not know how much of that is the machine.** The seats' moves alone gave 4,110 / 9,240, and the mob's 2,540 / 5,600, each with five or six changes of view. The operators
  got under five cores between them in those runs. It needs a run on separate machines.
- **`rig` wins**, as the design admits: 127 of 150 races of three without leading, beside `steal`, and all 150 as leader.
- **`steal` got nothing.** The thieves read each claim from the first honest share that leaves, and their rival is always too late. They do take the names of badly signed claims, which are opened and then refused.

Our own mistake was a slow leader that held back its blocks in the same queue as its votes. It was then late by twice as much, and was deposed at once.

## Liars and faults together

Each ran once, on the same cores, as

    arklab bench workloads/W.json --wan wan.json --history h.jsonl --history-proofs --history-share 0.25 FLAGS && arkcheck h.jsonl

Both checkers passed all ten, and nothing was stolen. The times and refusals are those of a starved machine under attack.

| W | FLAGS | Operations | Without an outcome | Views | Epochs |
|---|---|--:|--:|--:|--:|
| `faults` | `--scale 0.25` | 209,637 | 0 | 4 | 2 |
| `checks/honest-nine` | `--lanes 0.1` | 81,600 | 15 | 0 | 4 |
| `checks/three-thieves` | `--lanes 0.1` | 108,229 | 12 | 3 | 5 |
| `checks/thieves` | `--lanes 0.1` | 108,240 | 1,712 | 12 | 4 |
| `checks/ousting` | `--lanes 0.1 --mirrors 3` | 108,245 | 772 | 11 | 4 |
| `checks/spread` | `--lanes 0.05 --mirrors 3 --shards 2 --scale 0.3` | 37,891 | 0 | 23 | 10 |
| `checks/spread-rollback` | `--lanes 0.1 --mirrors 3` | 144,301 | 159 | 8 | 5 |
| `checks/spread-wipe` | `--lanes 0.1 --mirrors 3` | 144,298 | 0 | 8 | 6 |
| `checks/swamped` | `--lanes 0.2 --mirrors 2 --scale 0.2` | 153,912 | 44,426 | 10 | 2 |
| `checks/swamped-roster` | `--lanes 0.2 --mirrors 2 --scale 0.2` | 110,860 | 46,971 | 15 | 2 |

`honest-nine` has no fault, and yet 15 lookups of the victims were refused. In a run with only the delayed paths and the lying mirrors, such lookups took up to 6.8 s in the thieves' four cities, and under 0.5 s in the
other nine. So we put the refusals down to those paths, on which the network is not timely.
