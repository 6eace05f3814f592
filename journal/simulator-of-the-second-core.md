# The simulator of the second core

This simulator was deleted with the core that it ran. [Today's](simulator.md) has a page of its own.

A seed replays exactly on one commit; any change to the code or the simulator gives it another history. Of 50 seeds, about 44 have
4 operators, 5 have 7 and one has 13. All but [the last part](#lanes-bundles-and-runs) of this page is from before bundles and runs.

## Decisions

**The adversary is not the [liar](liars.md) package.** A wrapper can only distort what an honest operator would have said,
and sees one seat's connections. Here one mind holds the liars' keys and the network, hears every message as it is sent,
and can stall, crash or wipe an operator just after it has spoken. It also saves running a third of the nodes.

**The referee counts what could be assembled.** After each honest entry it asks `cert.Assemble` whether the entries issued
so far, forgotten ones included, would make a quorum with the liars' keys. Two certificates for a slot fail the run, and so
do two proofs in a round, a broken rule of the lock, evidence against an honest key, an uncertified record in a ledger, a
first claim that lost, and too many slots in memory. Each certificate that becomes possible starts a read, whose mirror
tries to pass off the version before under the real reader's rule.

**Real signatures, one cache.** A stand-in would have meant a seam in the package that readers trust. Instead the operators
of a run share one `Verifier`, unless the roster is to change. A seed costs about 17 ms, of which 31% is verifying batches and
13% signing (Intel Xeon, model 207, heavily shared): a million take about 5 core-hours.

**Progress is demanded only within the threat model.** A wiped operator and four silent liars are five faults, so the liars
help for exactly as long as fewer than a quorum are honest and have their memory. After a rollback that no answering peer could see,
the run goes on, and ends without a verdict only if a promise of safety then breaks with one liar too many. (The figures below are
from when every such rollback ended its run: [changing-the-roster](changing-the-roster.md) has what that hid.) If a peer did show a newer header and the operator carries on, that is a failure.

It does not run `internal/server/operator`, `mirror`, `catchup`'s scheduling or `client`: those have goroutines and clocks, and a
few lines here stand in for each. It has one shard. One seed in 13 has up to five changes of roster, and retired keys leak once their
roster is closed.

## What was run

Seeds 1 to 100,000 gave one failure, the third bug below. After its fix, at 31d7411, seeds 100,001 to 200,000 gave none, in
27 core-minutes. That run had 352,286 decided slots (87,139 after round 0), 291,320 checkpoints, 354,797 crashes, 52,886
recoveries, 4,296 changes of roster and 69,010 stale answers put to a reader; 1,538 runs ended without a verdict. The calm
settled everything in 0.7 s of virtual time at the median, 5.4 s at p99 and 16.5 s at worst.

**Seeds 1 to 1,000,272**, at 0b1c74b, on 312 virtual machines of one core (AMD EPYC), took 4.6 core-hours; 15,998 ended without a
verdict. **Six failed**, all with 4 operators. Four were stalls in the node, and two the referee's blindness: see below.

| Seed | |
|---|---|
| 166801 | a client is told of a winner that is not certified |
| 219031 | an operator endorses in a round that it has left |
| 401585 | no progress: a record is not in one operator's ledger |
| 444539 | no progress: a client has no certificate |
| 612961, 947098 | no progress: an operator, or a newcomer, is still recovering |

## Bugs

| Found | What | Why nothing had caught it |
|---|---|---|
| seed 7459 | Liars finish a checkpoint's certificate in secret and show it to a restarting operator. It waits for pages that nobody has; the other 8 wait for it, for ever. Now it goes live first, and passes the certificate on (51c6dc5). | In every test, whoever had a certificate had the pages. The model has no catch-up that can block. |
| seeds 181, 15600 | Liars finish certificates in two rounds. Each honest operator has decided in a round that it endorsed, and so sends no outcome; the client has 9 receipts of neither. Now one that endorsed twice sends the certificate (c8a56cb). | The real client sends again after a second, which turned it into latency. Seen only once liars kept fighting in the calm. |
| seed 92789 | An operator restored from a backup that held an unsent batch, after an earlier rollback had made it use that number again, showed the header in its first pulse and was convicted. Now it shows no header of its own until it is live. | It takes two rollbacks, and a backup made in the millisecond between an fsync and its send: 1 seed in 100,000. |
| seeds 401585, 612961 | A draft gets a proof, and its honest voters restart. Each then makes a draft of its own, which evicts the restored one as unchecked. Coordinators must propose the draft with the proof, and nobody has it: no checkpoint is made, and so nobody recovers. Now a stored draft is never evicted (2208034). | Every honest holder must restart or be wiped, and then coordinate, before it learns of the proof. |
| seed 444539 | An operator back from a pause endorses, decides and commits the checkpoint within one fsync. The slot is gone when its receipt is due, and the liars withhold theirs. Now it sends the certificate (f564a63). | The real client sends again after a second. |
| seed 947098 | Two operators heard a liar's round-0 vote before its key retired, and keep proposing on those grounds. The third takes no retired vote as grounds, and runs so far behind that its own proposals come too late. The newcomer waits for that slot. Now all forget a retired key's round-0 vote (627bdd4). | It takes a contested slot that is open across a change of roster, with every other operator needed. |
| reading, while writing the floods | A liar could add a tally to an open slot with each incarnation that it claimed (c8a56cb). | The bound that was checked counted slots. |

The four stalls among the million were all within the threat model. At 0b1c74b each seed passes with its own fix alone, and
its transcript is the same up to the stall. The exception is 947098, whose history the fix changes earlier; so we also applied
that fix only at 30 s, mid-stall, and the slot was decided at 41 s. At 627bdd4 seeds 1 to 40,000 pass; for the million, see the end.

The other early failures were the simulator's own: storm crashes that landed in the calm and cut off a client that may not
retry, and helpful liars that did not repeat what a crash had lost. Seed 92789 also changed the referee, which had
counted every batch on a restored disk as issued, and so would have failed the fixed code too. It now leaves out such a
batch, and fails the run if that one is sent or convicts; `TestAttackWithABackupFromAnotherPast` failed so before the fix.

## Mutations

All 21 in `mutation_test.go` are caught (at b77663c). Our first run said so too, falsely: six "failed" on seeds that failed unmutated (the
second bug above). The test now runs the seed again without the mutation. Four then survived 20,000 seeds:

- *Unlocking on an old proof* and *keeping the old lock round* change nothing alone, since a slot keeps only its newest
  proof. They now break that too (which alone passes the scripted attacks).
- Those two, *recovery without the incarnation lists* and *recovery without the checkpoint* need more right moves in a row
  than a storm makes. `attack_test.go` scripts them, under the same referee.

Of those left to the seeds, *dropping eligibility* took longest, about 4,000, and after later changes it survived 20,000, so it now
has a script too. So random search is weak beyond three or four
coordinated moves, and there the model is the better evidence. Most mutations of the lock are caught by the referee's
check of that rule, long before they would give two certificates.

At f8aaa12 *no fsync before signing* was reported as not caught. It had derailed the script of a newer attack, which ended the
test before any seed was run. The seeds now run whenever no attack succeeds, and seed 2 catches it.

## The two safety reports in the million seeds

Both were the referee's blindness, not the node's fault. It learned of a batch when that was sent to a peer. Since an operator
stopped feeding peers that are far behind, one that wakes from a long pause may send a batch to none of them.

- **166801.** Operator 0's endorsement reached only the client, as a receipt. With those of 2 and 3 it was a true certificate, of which
  the referee had seen two thirds.
- **219031.** Batches 15 and 16 (round 0) were first sent after batch 21 (round 1). They were signed, and durable, in the right order.

The referee is now shown such a batch at once, from the operator's disk. No check was changed. With only that added to 0b1c74b, the
transcripts show the missing entries in their place and both seeds pass.

## The million again

At 2b6dcc1, with the four stalls fixed, **seeds 1 to 1,000,000 gave no failure**. Someone who wrote none of the code ran them once, on
20 virtual machines of 8 cores (AMD EPYC), in 3.1 core-hours. They had 3,522,272 decided slots (777,354 after round 0), 3,563,284 crashes,
528,771 recoveries and 42,156 changes of roster; 15,965 ended without a verdict. The slowest calm took 29.5 s of virtual time (seed 655092).
A change to the code can give a seed another history, so this is a new search, and not itself the proof of those fixes.

## Lanes, bundles and runs

The core was rewritten, and the simulator was ported by someone who had not written it.

- **Clients write through seats.** Some go by the book, some name every seat first, give no notice, or die halfway. They also watch and peek.
- **Each of the four channels is a link of its own**, which stalls and breaks apart from the others.
- **The referee reads runs for itself**, from the bundles that it has seen signed. An honest operator may repeat an entry; a repeated
  endorsement is still held to every rule. It also fails a run if `Node.Check` does, after any turn, if an honest seat's lane is shut, or if an
  outcome does not verify. One calm in ten with silent liars goes on until no slot, bundle, ticket or notice is left in memory.
- **The liars** send bundles to few, spell a record in several ways, run on bundles that do not exist or with a wrong count, overspend at some
  operators only, pad bundles with forgeries, show forgotten credentials, answer falsely, and speak in incarnations that they have given up.
- **Three seeds in seven have the smallest budgets there are**, and two in seven have notices. Some changes of roster change the rules.
- **Trimming now deletes.** The log's files hold 8 MB, so until now no run had ever lost a trimmed frame. In half the seeds each frame has a file.

A seed costs about 50 ms, three times as much as before (Intel Xeon, heavily shared). A fifth of that is `Node.Check`.

### What was run

The core was still changing, so no one commit has had all of these.

| Seeds | At | Failed |
|---|---|---|
| 100,001 to 160,000 | c118f3d | 8: two stalls, five disks from another past (two of them traced), and one of the simulator's own |
| 200,001 to 300,000 | 6439fcd | 1, seed 263120 |
| 1 to 20,000 | f19cb4b | none |

The second run had 638,235 decided slots (72,704 after round 0), 413,844 crashes, 55,306 recoveries and 12,720 changes of seat; 41 ended without a
verdict. The calm settled everything in 1 s of virtual time at the median, 5.2 s at p99 and 17.5 s at worst.

### What it found

No run gave two certificates within the threat model, a stale read or an invalid record. Each fix has a test that fails without it.

| Found | What | The fix |
|---|---|---|
| seed 1815, and 1 seed in 300 | **A name froze for good.** An operator left round 0 on a rival that only it was shown, and lost the rival in a restart. The others needed its round-0 endorsement, or else a second record. | A slot that has stalled follows a peer out of round 0 with one record. Storing the rival would not do: an operator can follow five into round 1 without it, and the honest one of those may be wiped. |
| seed 122155 | **A race went on for ever.** A liar that poses as far ahead counts as heard in every round, so the slot was never idle and never repaired. The honest operator that was needed had no bundle of it. | A race is repaired after 4 s, whether or not its rounds turn. |
| seed 103849 | **Checkpoints stopped.** One operator had the certificate and not the draft. Those who had the draft had restarted, and did not serve it until they had checked it again, which they had no cause to do. | A stored draft is served. |
| seeds 132043, 138582 | After two rollbacks, a disk from another past passed for current because it went further than the peers' newest header. | A start compares that header with the log's batch of the same number. If the log has been trimmed of that, it still cannot tell. |
| seeds 143, 263120 | A newcomer's lane was shut for a forgery that its seat's last holder had passed on. | A change of holder clears the seat's name from every offer, those being checked included. |
| the flood scenario | Runs that wait for a bundle were bounded by number, but each keeps its batch of up to 1.4 MB. | They are weighed by their batch. |
| the flood scenario | A client's ticket lapsed in silence after 15 s, so after a longer outage it was never told the outcome. | It lasts while the seat has a vote in the slot. |
| reading | A bundle that was lost with a link was never answered, so among four silent liars an idle seat counted as congested for 5 s. A seat's bundles of settled slots cost it nothing. A replay dropped votes on a checkpoint more than two beyond the ledger. | Each at its cause. |

Three failures were the simulator's own, and are in [changed-tests](changed-tests.md#the-simulator-after-bundles-and-runs).

### Mutations

`mutants_test.go` has two lists, and `make test` runs both. The first breaks one rule at a time on which a promise rests, those of runs and notices among
them. The second switches off one mechanism of progress at a time. Each names the tests that must notice, which is what keeps the whole to some
minutes. Most of the second list is judged by unit tests. Those show that a mechanism works, and not that the others could not do without it.

At f19cb4b all 90 are caught, in 7 minutes of processor time with part of the builds cached. Four were missed at first. One was aimed badly, and *closing a roster alone*, which had survived 1,378 seeds, got a unit test.
*Bundling what is overdue* looked needless, because the peers fetch a liar's private bundle from whoever runs on it; it is
needed when they have shut that liar's lane, and the script now arranges that. *Restating after a restart* only saves the 2 s until the slot counts as stalled.
