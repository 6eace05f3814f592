# Bugs in the protocol code

What was wrong in the earlier builds, how it was found, and why nothing had caught it. None of those found in the operator's code gave two
certificates, a lost write or a stale read. They were stalls and ways to exhaust it, which is also where the model is blind.
[A later review](bugs/README.md) found bugs that gave all three.

## Found on paper, before the code

The design was attacked before it was built. The first three were also mutations of the second core's model: see [model.md](model.md).

| The attack | The code's answer |
|---|---|
| Two wipes overlap, and one recoverer counts a promise that the other has forgotten. | The 9 clearances must be able to stand in one quorum (`rejoin`). |
| A retired key completes an old certificate; five invent any. | No quorum with a retired key verifies, but among operators until its roster is closed ([retired-keys.md](retired-keys.md), [changing-the-roster.md](changing-the-roster.md)). |
| A recovered operator has no exceptions to list against a mirror's old checkpoint. | Its statements name at least the checkpoint at which it went live (`witness.reset`). |
| An incarnation is used twice, and old clearances pass. | It is above all that 8 peers show, and at least the time of day (`start`). |
| Some switch to a new roster, crash, and lose its certificate. | The rosters file is synced before the first frame signed under it (`changedFiles`). |
| A liar's clearance names checkpoint 10⁹. | It must carry the certificate, and counts only once that is reached. |
| A liar lists a huge incarnation for everyone. | One is learned only from its owner's header, and `cert.Assemble` searches for a 9 that fit. |
| A barrier waits for a checkpoint slot in an idle registry. | An open checkpoint slot is decided even if it lists nothing (`reviewCheckpoint`). |
| Votes split over two rosters never start a timer. | Timers and eligibility count every vote; only quorums need one roster. |
| Certificates lost in a crash are never made again. | `replay` reopens the slots, `resend` and `nudge` repeat the votes, and a coordinator proposes its lock. |
| A change of roster leaves 8 with memory, for ever. | **In part.** `ChangeRoster` refuses unless 9 who stay are live. Operators do not check. |

## Found by the simulator

- **A checkpoint certificate that only liars held stopped an operator for good** (seed 7459, 51c6dc5). A restarting operator
  that was shown it waited for pages that nobody had, while its peers waited for its vote. In every earlier test, whoever
  had a certificate had the pages too.
- **A client got nine receipts of neither round** (seeds 181 and 15600, c8a56cb). Liars completed a certificate in each of
  two rounds, so every honest operator had decided and fell silent. One that has endorsed twice now sends the certificate.
- **A restored backup convicted an honest operator** (seed 92789, 31d7411). It held a batch that was never sent, whose number
  an earlier rollback had used again, and the first pulse showed its header. Now none of its own is shown until it is live.

## Found by reading the code as an attacker

By a reader who had not written it. The tests are in `internal/core/node`. Those of 1 to 9 were run against the code before the
fix (757b1c2), and failed; the figures are from those failures.

| | The bug | The fix | Why it was missed |
|---|---|---|---|
| 1 | **One client could make an operator shed every write.** Load was the age of slots waiting for votes, and a watch opens a slot. Watching 256 names and claiming them 2 s later took the share shed from 0 to 1024 of 1024. The watched slots also skipped admission. | Age counts from the first check, and a watched slot is admitted like any other. | Load tests only submit, and mirrors watch only what exists. |
| 2 | **So could bad signatures.** They wait in a slow queue of their own, but that wait counted as load, and their slots as clients'. | Neither counts now. Forgers have their own small share of slots. | Tests checked that forgeries were refused, not who else was. |
| 3 | **Forgeries could keep an owner out of a slot**, by taking all 512 places while they waited. | Forgers, and versions that come early, get 8. | Likewise. |
| 4 | **Two liars could keep a laggard behind for ever.** One counter chose whom to ask for everything. A vote for a missing body moved it to the first liar, so each request for a checkpoint went to the second. | Peers are drawn by secret lot. | It takes a liar that times one request to steer another. Random ones do not. |
| 5 | **An idle operator kept every forged claim's slot.** They were swept at the next checkpoint, and garbage causes none. | Swept at each pulse. | `Slots()` counts the map, and the leak was in the list beside it. |
| 6 | **One liar could fill an idle operator's disk.** Each new incarnation draws a signed batch, and the log was trimmed only after a checkpoint: 768 of 768 batches were kept. | Also trimmed every 256 frames. | Runs are short, and have writes. |
| 7 | Four liars were the median share to shed, if only four honest operators were counted. | The share is one that 5 would shed. | It needs 5 honest operators off the count at once. |
| 8 | A forgery rejected after its slot was decided was uncounted twice, which wore away the cap on bytes held. | Once. | Nothing looked at the counter. |
| 9 | A liar could park a 64 KiB record in each of 24,000 far versions of `@roster`. | Only the next two versions open a slot. | The bounds were worked out for 4 KiB records. |
| 10 | **The withheld checkpoint again.** An operator two behind could be shown it, and a catch-up never gave up, so it never fetched the one between. If its peers had restarted and needed its votes, all waited for ever. | A catch-up ends after 10 s without a page, and that target is shunned for 3 s (57d0d75). | The first fix covered an operator one behind. Argued on paper; the test covers the new rule, not the whole stall. |
| 11 | Nothing stopped a change of roster that left no quorum. | See above (3182463; the test is in `client`). | It was on the paper list, and never built. |

Three more were fixed in 757b1c2 without a test of their own. A peer's connections had no budget for lookups, watches or
submissions, and shed their bad name by reconnecting. Votes of retired keys counted towards eligibility. And an operator
whose seat had gone kept answering readers, and signed batches that could not verify.

**The pattern.** Bugs 1, 5 and 6 each lean on something that usually happens: a slot is opened by its write, a checkpoint
comes soon. Tests under load make those things happen. An attacker prefers a registry at rest.

## Found by reading the work on speed

By another such reader. The tests are in `internal/core/node/shortcuts_test.go`; these three failed before the fix (439b508).

| | The bug | The fix | Why it was missed |
|---|---|---|---|
| 12 | **A peer more than 3 s away was never sent a vote.** It looked far behind for as long as its link was that slow, so if it was needed, nothing was decided. | Once a slot has been open for 6 s, everyone is sent everything, and nudged too. | In every test a peer was behind because of a queue, and queues drain. |
| 13 | Declined records were dropped only to make room, so up to 32,768 outlived an overload, each holding on to its closed connection. | They go after 2 to 4 s. | The bound counted records, and load comes on few connections. |
| 14 | A checkpoint's round waited in full for a coordinator that was recovering, and so could not propose. | Only the live are awaited. | It sends pulses, and its ledger is current. See [the independent check](independent-check.md). |

Nothing was found against a claim on the word of five (but see below), the reused buffers, or the reuse of a draft. The first
two now have tests, and the first a mutation.

## Found while writing the threat model

| | The bug | The fix | Why it was missed |
|---|---|---|---|
| 15 | Every decoding of a record applied the IDNA tables, which come with the compiler. An operator built with an older Go would take a newer name in its own ledger for damage, and stop. | Only a first claim is held to the tables, when it is verified. | Every test runs one build. |

## Found by restarting the operators in turn

`TestRacingEditsLoseNothingWhileOperatorsRestart` lets each of four operators live for half a second. It ran into its deadline in 6 of 91 runs on a loaded machine. The same schedule in the
simulator (`TestRacesAreSettledWhileOperatorsRestartInTurn`) stalled in 29 of 32 seeds, and showed three timers that began anew at each start and outlasted the operator. With all three
mended, 400 seeds of 400 pass; the client's test, which is unchanged, passed 192 runs of 192 with the first two. The simulator had missed them because it demands progress only after the faults have ended.

| The bug | The fix |
|---|---|
| A laggard waited 600 ms for a decision of its own before it fetched a checkpoint, and so never did. | After a restart it fetches at once. |
| A coordinator's round lasts 1.2 s or more from entering it, so nobody left one that had failed. | A round from before a restart lasts one grace, and its next coordinator, if it has restarted too, proposes at once. |
| Batches were sent again to a peer once in 2 s, and the sender's own start used up that once. | Two may come at once. The rate is the same. |

Operators that all live for less than a few round trips and a grace can still stall, until they stop restarting.

## Found by a test that failed 3 times in 128

A reader that saw one ask to a server outrun forgot all its other asks to that server, and put the same names to it again. `TestALateServerIsNotAskedTwiceAndItsAnswerCounts` caught it
only when two asks were in flight. Now the others stand and are backed up. The test is unchanged, and passed 480 runs of 480.

## A timer that was lost, and a slot that slept

A step of a slot could drop the timer of a claim that was still ripening, in favour of one that was already due, and the claim then waited for a repair. c77dad5 keeps it, with a test. Under `glut` honest races took 2,007 ms and not 2,474, in one run each.

60,000 fresh seeds at that commit had three failures. Seeds 7159186 and 7178793 passed once a second record roused a [lulled](cost-of-a-write.md#counting-by-the-bundle) slot (ed26652).

**Seed 7187309 still fails.** It has 4 operators, of which one lies and one is wiped, so progress needs the liar's help. The liar had endorsed another digest in round 0, so its later endorsement does not count, and the simulator's helpful liar
passes on proofs but no certificates. We read that as a fault of the simulator, and have left it unchanged until a second reader agrees.

The mends of the next section gave that seed another course, and it passes. They did not touch its cause.

## Found by an independent review

The review read the core at 5d46f13, and scripted what the simulator's storms had never drawn. Each bug below has a scenario that fails without its mend.

**An ousted liar's word still counted** (ousted_test.go). An operator believes five voices, since one must be honest. We counted them by seat, and forgot that a seat can change hands while a slot is open.
So a liar that had been replaced, and four who lied later, made five, though there were never more than four liars. They put a claim that its owner had never signed into the certified ledger. They also dragged a slot into round 2²⁰, which froze the name for good,
and from there made an operator say a round that cannot be encoded, so that it stopped at every start. Now an operator forgets what a seat's last holder has said in undecided slots, and never leaves the last round.

**A log that had lost its oldest files passed for trimmed** (damage_test.go), and its operator contradicted its own vote. The log now writes down where it starts before it deletes anything, in a file of its own.
Putting that number in each frame would have saved the file, but a trim would then have had to wait for the next frame, and an idle operator writes none. If the file is lost too, the log must start at frame 0, so that hides nothing.

**A seat that had seen a proof neither bundled nor pledged** (hidden_proofs_test.go). We had reasoned that five honest votes let everyone fetch the record. They do not if they are on bundles that the others refuse,
and liars can complete a proof for one seat alone. So they stole up to 78% of lone claims, and held up updates for 20 to 26 s. Now only a certificate lets a seat stay out.
The review's attacks were then run again, once each, with 13 real operators in one process on 6 cores: three ways of stealing took 0 of 200 claims each, and ten attacked updates took 0.9 to 1.0 s. What the extra bundles and pledges cost in a landrush has not been measured.

The review also found that one liar can hold up a recovery, and [thefts that follow from the design](reports/second-core.md#how-claims-have-been-stolen). Those stayed open until [the third core](third-core.md).

## Looked at and left

- An operator that has not heard of a change of roster takes the retired key and 4 liars for five. It would vote for a claim
  with a bad signature, and its vote is then the fifth for the others. That needs a free name, which anyone may claim anyway.
- Whoever sends many claims to only some operators makes them wait for the rest to fetch the bodies, and that wait counts as
  load. On a world-wide network with few other writes, it could have claims shed. Argued on paper, and not measured.
- A liar's allowance of messages is far more CPU than an honest peer needs. See [the threat model](../docs/security.md#overload-and-floods).
- One client can use up the slots kept for versions that come early. An owner who writes twice in quick succession may
  then be told to try again.
