# The simulator

The [model](model.md) checks the rules. The simulator checks the code: all of `internal/core`, the ledger, the write-ahead log and `cert`
as they ship, with real signatures, on disks in memory, in one goroutine. It was written by someone who had not written the core.

    go test ./internal/lab/sim                                            # 2,000 seeds, scenarios and scripted attacks
    go test ./internal/lab/sim -run 'Seeds$' -seed 7459                   # one run, as a transcript
    go test ./internal/lab/sim -run 'Seeds$' -v -seeds 1000000 -timeout 0 # -from shares it between machines
    go test ./internal/lab/sim -run OnADecidedBlock -trace                # one attack, as a transcript
    make test-mutations                                                   # part of make test

A seed replays exactly on one commit. Any change to the core or the simulator gives it another history, so a bug that a seed finds gets a
scripted attack where that is practical. Of 50 seeds, 45 have 4 operators, 4 have 7 and one has 13. Three in ten have two shards.

## Decisions

**The liars run the real core, often twice.** The [last simulator](simulator-of-the-second-core.md) made up all that its liars said. A useful lie about
a log needs a plausible chain of blocks, locks and reports, and writing that would have been a second core. So each liar has one or two real nodes ("twins"), each heard by one
side of the honest operators, and the adversary tampers with what they say. It withholds, stalls, censors, forks, spoils shares, boasts in reports, and tells each operator that it has voted alike.

**The referee counts what could be assembled.** It takes the liars to have signed everything. A record, block or checkpoint counts as certified once enough honest operators have sent its entry.
It must then have no rival, be valid, be in the checkpoint that ends its epoch or grants a later request to rejoin, reach every ledger, and be demanded by every statement of its endorsers.
A claim counts as shown with the first honest share. Its block must be decided by then, and no claim that is made afterwards may win.

**It also holds each operator to the rules.** Forgetting a lock in a restart does harm only under a precise attack at that very moment, which chance does not supply. The referee
therefore fails a run as soon as an operator prepares two chains, leaves a view without its lock, or marks a rival of what it has endorsed early.

**It looks at disks and statements, and does not wait for the harm.** Over 50,000 seeds had missed a mark and an endorsement that were trimmed too soon. So at each trim and each start, the referee works out
from what an operator has sent what still binds it, and demands that of its disk: reports, bundles, marks, endorsements, its view, its lock and its prepared blocks. After each endorsement, checkpoint and resumption, it
demands that the operator's statements show all that it has endorsed. With the cure of `revived-mark` or of `last-frame-of-a-term` taken out, these checks fail that bug's script at the trim, before any restart.
The default seeds did not reach either bug when that was tried, so the scripts are still needed.

**The adversary keeps every retired key.** In 15 runs of 100, seats change hands before the storm until it holds a quorum of the first roster. It then forges checkpoints, states, grants, blocks, changes and rescues.
An operator whose data is lost keeps the changes of roster, as a server does, and must take nothing on the word of those keys. One that has lost the changes too, or was away while they were made, may be deceived.
It must drop all that in the turn after it hears of them, and come back by itself. The core before the rule for old rosters failed that in 11 of 600 seeds.

**Each run leaves most kinds of trouble out, and lowers some limits.** With everything at once, nothing gets far enough to matter. With the limits of production, a few dozen writes meet none.
Four of the ten bugs below showed first under a limit that was lowered.

**Each excuse has a reason.** These are all that are left.

| What is excused | Why |
|---|---|
| Progress, in the one run in ten in which liars and lost disks may be more than four | A quorum may be gone for good. Safety is still judged |
| A vote from an old disk that no peer which answered could fault | No protocol can tell that from a restart. The operator becomes one of the four liars, and the run goes on. It ends only if that makes five, in about one run in 1,000 |
| A statement from a disk that has said nothing, at the very start of an epoch | That is how every operator begins |
| What an operator says while it takes more than four of the adversary's keys to be seated | It cannot tell. It counts among the four. It is shown rivals of true changes, but no forged branch, which it could never tell from the true chain |
| A certificate that only a reader with such a roster would take | The same. Every other reader is considered, with the signers that are seated in its roster |
| A key's part in the last epoch in which it had a seat | The adversary gets the key only when every honest operator has left that epoch. Until then its votes are needed |
| The answer to a peek from a forged ledger | The server decides whether the ledger is fit for that, and the simulator does not run it |

A disk of n megabytes, which only the scripted floods have, is examined at one trim in n.

It does not run `internal/server` or the client, which have goroutines and clocks, nor a true rescue. Work takes no time that depends on its size, and links have no bandwidth. In the seeds, progress may take 60 s.
So it finds stalls and not slowness: it missed a leader that kept four operators seconds behind, which the lab found.

## Bugs

None gave two certificates, a lost write, a stale read or a stolen claim. All are fixed, and each has a mutation that puts it back, except the fourth.

| What | Effect | Found by |
|---|---|---|
| Shares and votes for later blocks filled a peer's allowance, so its shares for the next block were dropped again and again | The fold stopped | 4 of the first 100 seeds, with a low `AheadBytes` |
| A laggard asked for everything again with each pulse. That used up its peers' help, so its requests for blocks and checkpoints were always refused | It never caught up | 2 of 200 seeds, with a low `HelpBytes` |
| After a restart, an operator dropped those of its own reports that lay beyond the window which it keeps for a peer | It never gave another receipt, and nobody complained | 5 of 1,000 seeds, with a low `UndecidedReports` |
| It dropped its own shares in the same way | The fold stopped | 1 of 1,000 seeds |
| After a restart, it offered its peers only those of its own reports that it had got round to hearing | A gap in its reports, and an epoch that never ended | 1 of 1,000 seeds |
| A seat's complaint in a later era was never replaced by one in an earlier era, to which a restart can take it back | A silent leader stayed for good | Reading, then `ByRestartingIntoAnEarlierEra` |
| An operator gave up its state before a checkpoint's pages had come. After a blackout, liars could bait all with a checkpoint that only they had | Nobody could start again | Reading, then `ByASnapshotWithoutPages` |
| A bundle counted as prompt by its lane's queue alone. One costly bundle leaves the queue at once, and holds up the next | A liar put off an owner's update by 3 s, and a claim in a narrow lane by 9 s | Reading, then `ByPuttingALaneInDebt` |
| An operator that was away while all its peers were replaced waited for their old keys | It never started | 1 of 4,000 seeds |
| Old frames were deleted as soon as the lock had been noted again, in a frame with no batch. If that file was lost, no peer could tell | It left a view without its lock | 1 of 6,000 seeds |

Three things remain.

- Three liars who keep their lanes full of updates that are certified early, and kept out of the log, stretch a wiped operator's return to 6.9 s.
- An operator that is away while eight peers are replaced still waits for the old keys, if the other four lie. It returns if its disk is wiped.
- A second rollback that follows an unnoticed one is detected only while the disk still has its own batches of those numbers.

The referee had faults of its own, which are in [changed-tests](changed-tests.md#the-simulator-of-the-third-core).

## What was run

All figures are from 2 to 6 of 32 shared vCPUs of an Intel Xeon. About 30,000 seeds ran while the core was changing, 1,000 of them in a run with only 7 or 13 seats.
A seed takes about 0.17 s of a core on average. The default tests took 4 min 41 s on 2 cores, and the mutations 1 min 39 s on 6.

The last long run was of 6,000 seeds, before the last fix above. Two failed: that bug, and one fault of the referee's. It had 155,000 certified records, 44,000 crashes, 941 rejoinings and 1,446 changes of seat, and put
70,000 stale answers to a reader. The calm settled everything in 3.3 s of virtual time at the median and 9.8 s at p99. The worst took 52 s, under two lowered limits, and has not been looked into.

## Mutations

Each of 74 mutations takes one rule or mechanism out of the core. The seeds catch 43, and scripted attacks the other 31. A first pass with 250 seeds missed 19. Most of those got an attack: on a decided block,
on an old early endorsement, on the end of an epoch, and with retired keys. Two were dropped, since the core turned out not to need the rule: an early endorsement of a slot that is already settled can
never have nine, and an operator that does not ask for a decision's block gets it at the next change of view. Each has a test in its own package.

One attack was at first vacuous: the liars' own machines had led a few blocks before the script began, so its blocks were ignored and an honest leader took over. Scripts now check that they have reached the state which they are about.
