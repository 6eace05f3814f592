# Attacks on the fixes

Once the bugs of d98578b were fixed, attackers who had written none of the fixes went at them with the source in hand. **Every round on the core found something**, so there is no reason to think that the last one found everything.
Many single fixes also had a second reader, whose attempt is on that bug's page, mostly under "Tried against it".

## The first, on safety

It scripted the simulator against an operator's memory, its requests to rejoin and old rosters. Ten scripts won, and all are tests now.

| What gave | Test, after `TestAttack` |
|---|---|
| Liars replayed requests to rejoin from an earlier start, and five honest operators lost their memory | `WithRequestsToRejoinFromAnEarlierStart` |
| Retired keys drew such requests for epochs to come | `WithRequestsToRejoinThatRetiredKeysHaveDrawn` |
| A forged last checkpoint of an old roster was believed beside one of the new | `ByAForgedCheckpointJustBehindTheNewest` |
| Unsigned headers in a forged block were passed on for ever | `WithUnsignedHeadersInAForgedBlock` |
| An operator that was deceived under the last roster but one never recovered | `TestAnOperatorThatIsDeceivedUnderTheLastRosterButOneRecovers` |
| Pulses from retired keys counted as answers, and an honest operator was convicted | `ByAForgedGrantWithALowNumber`, which later fixes would now stop too. The rule itself is held by `TestAnOperatorThatHearsOfAChangeOfRosterAsksItsPeersAgain` and the next test |
| An operator voted on pulses from before a second process was granted | `TestAnOperatorThatIsCutOffMakesWayForAnotherProcessWithItsKey` |
| A lying successor's headers hid those of the outgoing key | `ByASuccessorThatHidesWhatAnOldDiskHasForgotten` |
| A forged change left an operator retired until a restart | `ByAForgedLossOfASeat` |
| A header under a forged roster made an honest operator look like a liar | `WithAHeaderUnderAForgedRoster` |

Then 3,000 seeds, in which liars replayed every request to rejoin and there were more blackouts and changes of roster, broke no promise.
In one of them, an operator that had been away and knew of no change was led by retired keys to sign a second checkpoint under the old roster. Only a reader that had heard of no change either would convict it.

## The second, on progress

It scripted the simulator against the windows, quick rejoins and the leader's patience. It found [endless-epochs](bugs/endless-epochs.md), [mob-on-a-narrow-window](bugs/mob-on-a-narrow-window.md), [recap-floods-the-leader](bugs/recap-floods-the-leader.md) and [feigned-promptness](bugs/feigned-promptness.md), which are fixed. The last still costs up to 50 s beside an honest operator that is a second away, and can cost more on a slower network.
It also showed that liars who end epochs take away the doubled patience that a slow network needs. With one honest operator a second away, claims then took 11 to 23 s, and 4 to 11 s otherwise.

## The third, on safety

It went at rescues and at the reading of the write-ahead log, and found [handover-to-a-rescue](bugs/handover-to-a-rescue.md), [same-version-as-a-rescue](bugs/same-version-as-a-rescue.md) and [log-lost-while-running](bugs/log-lost-while-running.md). It then broke its own first cure of the second.

## The fourth, on both

It ran 1,523 random runs that were biased towards the seams, and about 60 scripted variations, against the fixes that the others had only read, and against theirs. No run broke safety.
It found [baited-out-of-every-epoch](bugs/baited-out-of-every-epoch.md), [retired-at-the-wrong-time](bugs/retired-at-the-wrong-time.md) and [other-shards-log](bugs/other-shards-log.md). The first two cures have been attacked since, as below.

## On catching up

A reader went at the fetching of pages, which the simulator does not model, on a simulated clock. Liars could [take turns to keep one page](bugs/slow-servers-in-turn.md) for up to 80 s, and [dole out a whole ledger](bugs/trickled-pages.md). Both are fixed.
In 750 downloads beside slow liars, the slowest then took 2.3 s. The fetcher and the ending of epochs have not been attacked together.

## On storage and rescues

A reader went at the fixes for old disks, damaged logs, failed reads and rescues. What gave is fixed.

| The fix | What was tried | What gave |
|---|---|---|
| [five-old-disks](bugs/five-old-disks.md) | 3,000 random lives of eight starts on real files, and a reading | [past-the-keep](bugs/past-the-keep.md), in four ways |
| [other-shards-log](bugs/other-shards-log.md) | 200 random runs, and scripts | [other-registrys-log](bugs/other-registrys-log.md) |
| [signing-after-a-failure](bugs/signing-after-a-failure.md) | 400 runs with 3,050 failed reads, and a client in the old script | [refusing-after-a-failure](bugs/refusing-after-a-failure.md) |
| [log-lost-while-running](bugs/log-lost-while-running.md) | 400 random runs, and 2,455 deletions of real files | nothing |
| [last-frame-of-a-term](bugs/last-frame-of-a-term.md) | the old script with 120 seeds | nothing |
| [wrong-operator-replaced](bugs/wrong-operator-replaced.md) | 14 more ways to name a seat | nothing |
| [deceived-above-a-rescue](bugs/deceived-above-a-rescue.md) | a reading | nothing |

## Another, on progress

It read all of the core and scripted the simulator. Nothing of it ran on real processes. It won against each of the fixes in the second column, and against two of the cures for its own findings.

| What gave | The fix that it got past |
|---|---|
| [scorning-liars](bugs/scorning-liars.md): a rush collapsed for good after one operator had paused for 3 s | slow-link |
| The same beside a mob, whose claims either nobody finds good or only the liars favour. The second is [favoured-mob](bugs/favoured-mob.md), which is partly open | scorning-liars |
| [trickled-pages](bugs/trickled-pages.md), which another reader found too, and then [one-bait-after-another](bugs/one-bait-after-another.md) | snapshot-bait, and then trickled-pages |
| [newer-than-the-pulses](bugs/newer-than-the-pulses.md): in seed 8008515 every snapshot was newer than the peers' pulses, so a newcomer took none | baited-out-of-every-epoch |
| [displaced-claims](bugs/displaced-claims.md), in two ways | mob-on-a-narrow-window |
| [lulled-in-a-standstill](bugs/lulled-in-a-standstill.md) and [next-version-in-a-standstill](bugs/next-version-in-a-standstill.md), of which the second is open | |
| [pinned-by-a-release](bugs/pinned-by-a-release.md), and [resuming-for-ever](bugs/resuming-for-ever.md): write-ahead logs that were never trimmed | |
| [endless-confession](bugs/endless-confession.md) | |

These did not work, or not for 60 s:

- The attacks on endless-epochs, retired-at-the-wrong-time and recap-floods-the-leader that their pages describe.
- Liars who led, voted, kept their bundles and blocks from one operator and marked no honest claim good. Claims took 1.5 s at most.
- The same against two operators, so that they resumed again and again, in the hope that no term would last long enough to complain of the leader. The worst claim took 4.9 s. A real operator takes longer to resume, so this deserves a run on real processes.
- A leader that slowed the checkpoints while an operator waited for its fourth rejoin in a row. No name could be read for 50 s.
- A message of evidence before each confession, so that the search for a like case is long. Each such pair cost 15 ms, and the budgets allow 16 a second.

The new rule for the leader's patience had only a reading. Most of the cures above began as this attacker's proposals, so its attack on them is not independent.

## The fifth, on safety

It read all of the core, the ledger and the Go verifier. It found no way to two certificates, a lost write, a stale read, a stolen name or an early look at a claim. It did get an honest operator convicted, in two ways:
[with its own vote](bugs/framed-with-its-own-vote.md), and [on a forged chain](bugs/framed-on-a-forged-chain.md). Both need five changes of key, and an operator that has lost its disk and its keep. The attacker wrote both cures.
A second reader reasoned through the first, and found no way round it. The second gave way to [a twin of a true rescue](bugs/twin-of-a-rescue.md), whose own cure only its author has attacked.

It wrote a new script, or varied the timing of the old one, against each of revived-mark, last-frame-of-a-term, outgoing-operator, signing-after-a-failure, dead-fork, baited-out-of-every-epoch and retired-at-the-wrong-time. None won, and their pages have the details.
In 740 random runs, of four or seven seats, one operator was a puppet: the attacker held its messages back, let them go in bursts, withheld certificates, and timed its snapshots, turns and restarts. Those had 4,167 resumptions, and broke nothing.
They were made before the cures of the round above, and are too slow to keep. With the fix of last-frame-of-a-term taken out, 100 of them noticed nothing.

It also counted what the referee's excuses pass over, in seeds 9,000,001 to 9,002,500. The two of d98578b for rosters in which the adversary holds more than four keys are gone. These remain.

| The referee passes over | Times | Why it stays |
|---|---|---|
| a quorum that needs a retired key | 4,962 | Readers refuse it. None was of an epoch in which an honest operator still took part, but for those that had missed or lost the changes |
| a statement by an operator that knows only a roster of which the adversary has more than four keys | 47 | That case [cannot be closed](../docs/security.md#retired-keys). All were from forged ledgers |
| a batch by an operator that retired keys may have misled | 1,677 | It counts among the four. **But this excuse would have covered both convictions**, so the referee now demands that no batch of a forged epoch could convict its signer. Random runs try neither attack, and only the scripts do |
| an old disk that votes | 6, of which 4 were a fifth fault and ended the run | No protocol can [tell it from a restart](../docs/security.md#a-restored-machine) |
| an answer to a peek whose checkpoint has a retired signer | 67 | The ledger has no other proof until its next checkpoint |
| a rival change of roster that a deceived operator passes on | 1 | Its peers refuse it |

## Outside the core

One more attacker read the clients, the three verifiers, the page, mirrors, relays, audits, the gateways and the owner's commands. It found no way to pass an old record off as fresh to a reader that knows the roster, or to read a claim early. It did find these, which are fixed.

| What gave | |
|---|---|
| A version that retired keys had made up went on counting as seen, so `ark set` overwrote unseen data and `ark watch` was silent | [forgery-counts-as-seen](bugs/forgery-counts-as-seen.md) |
| One network could take 28 cores of a DNS gateway, by the time that one query took | [uncharged-answers](bugs/uncharged-answers.md) |
| One address could have a DNS gateway hold 261 MiB | [unread-dns-replies](bugs/unread-dns-replies.md) |
| Retired keys could pad a true change of roster, for good | [padded-change](bugs/padded-change.md) |
| The last cure of the burst of outcomes, in three ways | [watch-burst](bugs/watch-burst.md) |
| The HTTP API could call a saved update refused | [recall-refused](bugs/recall-refused.md) |
| A DNS gateway's cache outlasted a suspension | [cached-across-a-suspension](bugs/cached-across-a-suspension.md) |
| A bad address crashed the Python verifier, which also did not follow operators that had moved | [python-addresses](bugs/python-addresses.md) |

All were found by reading, and shown in one process. Its only random runs were 700 lists of true and forged changes of roster, on which Go, JavaScript and Python agreed.

## Outside the core, again

Another attacker went at those cures, and at those for damaged checkpoints and slow servers of pages. Each page says what was tried; three of the cures had only reading. It then read the Go and JavaScript clients, the page, relays, mirrors, audits, zone transfers, dynamic updates, RDAP,
the owner's commands, key files, the import and the ceremony. It found no lost data, no lost key and no false record. These gave, and are fixed.

| What gave | |
|---|---|
| The JavaScript client could return a claim's certificate after learning that its keys were retired | [claim-on-retired-keys](bugs/claim-on-retired-keys.md) |
| One server could take a core of a Go client | [stream-of-false-changes](bugs/stream-of-false-changes.md) |
| One network could take two cores of a DNS gateway, by the time that one query took | [compressed-answers](bugs/compressed-answers.md) |
| A small DNS reply held 39 times what it counted for | [oversized-buffers](bugs/oversized-buffers.md) |
| A bait held an operator for 20 s, and not 10 | [earlier-servers-counted](bugs/earlier-servers-counted.md) |

On real processes, BIND followed `ark zone serve` through 273 writes and a kill of the primary, and ended with the same records as `ark zone`. Adding a record to 200,000 random zone texts, and removing one, changed no other record.
None of its real processes lied, or had retired keys. Nobody else has attacked its five cures.

## The sixth, on safety

It read the newest fixes and all that they touch, and scripted the simulator. Nothing of it ran on real processes. Earlier attacks had given the adversary five retired keys and a lost disk. This one won with **one retired key, and four honest
operators that had been cut off since before it was retired**. With the liars those are a quorum of the old roster, so they can end its last epoch a second time.

Random runs cannot find that, since the simulator hands a key to the adversary only when every honest operator has left its epochs. So each script plays the two sides of the partition as two worlds with one genesis, and then carries a
certificate or a disk from one to the other.

| The second end | What gave, at 9259876 |
|---|---|
| had the true change of roster, and was shown to the newcomer, or to an operator that had signed the true end and not seen its certificate | [two-ends](bugs/two-ends.md). The new roster certified a second claim of a saved name, with no retired signer. A reader that had been handed that roster accepted it. In both scripts the key leaked before the new roster had certified a checkpoint |
| had a rival change: the true one with a liar's share in it, or a draft that had been dropped | [lone-rival](bugs/lone-rival.md). Neither lone change yielded to the other, so readers and the four refused the true one. With the draft, a reader that had been shown the true change still took a stale answer for fresh |
| had the number of a true epoch that was yet to come | [framed-laggards](bugs/framed-laggards.md). The four rejoined in that epoch, and so signed its batches twice. The evidence convicted the one that was watched |
| had a higher number than the true end | [misled-laggards](bugs/misled-laggards.md). The four gave up their memory when they heard the truth, and beside silent liars the shard halted |

It also found that [the cure of hanging up](bugs/hanging-up-on-the-truth.md) missed a rescue that has the same version as the change which it gives up.

These did not give:

- A second end with a number at or below the true one's. In 30 variations, beside silent and helpful liars, the four gave up [the forged ledger](bugs/forged-under-a-rival.md) and returned. `TestLaggardsReturnFromASecondEndOfTheirEpoch` keeps two.
- By reading alone: the draft in `Verifier.Follow`, [the trim at a leap](bugs/resuming-for-ever.md), [twins of a rescue](bugs/twin-of-a-rescue.md), also with a directory that has been prepared again, and a ledger that was [forged above a restart](bugs/deceived-above-a-rescue.md).
- By reading alone too: what mirrors, audits, the zone's primary, rescue plans and the Go, JavaScript and Python clients keep when a change gives way to a firm rival.

## The seventh, on safety and progress

It read the core at 29e3698, and scripted the simulator. It found no lost write, second owner, stale answer or false conviction, and nothing of it ran on real processes. These gave, and are fixed.

| What gave | |
|---|---|
| Four liars stopped a shard for good, with no other fault | [asked-once](bugs/asked-once.md) |
| Around a change of key, laggards fetched no checkpoint | [fifth-holder](bugs/fifth-holder.md) |
| An operator that was waiting to vote missed a rescue's new keys | [old-peers](bugs/old-peers.md) |
| A forged checkpoint stopped a deceived operator | [false-tree](bugs/false-tree.md) |

These held, mostly with its own trial cures applied:

- [shorter-checkpoint](bugs/shorter-checkpoint.md), in 45 combinations of a forged length, a damaged ledger, and changes of roster or a rescue.
- 1,200 random rescues with damage and crashes, judged on progress alone.
- About 9,000 random runs among 4 or 7 seats, with hoarded certificates, changes of roster and blackouts. Six failed, all by fifth-holder. A fifth of them left 200 bytes of room for shares, and none stalled for [that](bugs/one-block-for-each-recap.md).

It left two leads. In 8 of 370 runs, an operator that reached the end of an epoch and did not join the next had [its log trimmed](bugs/trimmed-between-leaps.md) at its first leap. No promise broke, and on a real machine the keep notices a log that has lost its end.
And by its arithmetic, the fold's state could outgrow a message between peers with 16 seats, though not with 13.

## The eighth, on the newest seams

It attacked the cure of [misled-laggards](bugs/misled-laggards.md) at d55e238, in the simulator. Neither of its finds gave a wrong answer, and both are fixed.

| What gave | |
|---|---|
| Four misled laggards were never shown a true checkpoint, and the shard stood still. It showed that on real processes too | [never-shown](bugs/never-shown.md) |
| An operator that was led to a rival roster and back was convicted | [there-and-back](bugs/there-and-back.md) |

With its own trial cures, 2,000 random runs of both sides of a partition, among 4 or 7 seats, broke nothing. They had second ends, rivals, two changes in a row and forged snapshots. By reading, it found no way to make the wait at a handover endless, outside [two-ends](bugs/two-ends.md).

## The ninth, on laggards

It attacked 4d8fb00, in the simulator. All that gave has one root: four honest operators that have been cut off will sign whatever one retired key and the liars lead them to.

| What gave | |
|---|---|
| An operator with one rotten page took a second end for the true one, and a name got two certificates | [second-end-on-a-bad-page](bugs/second-end-on-a-bad-page.md) |
| A stale lookup showed a thief, and audits and zone primaries stopped | [laggards-ledger](bugs/laggards-ledger.md) |
| A rescue carried a thief's claim over, and did not list it | [laggards-in-a-rescue](bugs/laggards-in-a-rescue.md) |
| One of the four did not return if its ledger was damaged | [rotten-forgery](bugs/rotten-forgery.md) |
| The four were convicted, and gave up their memory | [two-logs](bugs/two-logs.md) |

## The tenth, on those cures

It attacked f5225de, and found no wrong answer, lost write or new stall. It had one retired key [convict an operator](bugs/two-logs.md) that had been started afresh without the last change.

In the simulator, 460 random handovers with a bare quorum had one stall, which took a fault more than is tolerated. Of 510 random runs in which one or two retired keys misled operators, 508 passed, and two scripts went wrong.
On real processes, four registries went through 19 changes of key under load, with outages during and after the handover. Its checker passed 6,124 saved writes and 3,247 reads, and 703 probes had no wrong answer. Those found [python-not-ready](bugs/python-not-ready.md).

## The eleventh, on what adds up

It attacked b9ff71f, in the simulator, with three scripts. All three won.

| What gave | |
|---|---|
| Two certificates for one version, by keys that were all still seated, in two ways | [seated-but-misled](bugs/seated-but-misled.md) |
| Four misled operators never returned | [handover-under-a-rival](bugs/handover-under-a-rival.md) |

By reading, it found no way to add statements up, to open a claim early, or to get round the wait at a handover.

## The twelfth, on those cures

It had about ten minutes with f888cd3, and found nothing. On real processes it made 32 replacements, 30 of them of a dead operator, with outages, power cuts and 13 rescues at or just after the change.
Five runs reached its checker, with 7,141 saved writes and 3,787 reads, and four ended early by faults of its own harness. In the simulator it only extended one script, and it found no new attack by reading.

## The thirteenth

It attacked 6567bc0, in the simulator.

| What gave | |
|---|---|
| One retired key made four operators give up their memory, and the shard stalled for good | [led-back](bugs/led-back.md) |
| Five retired keys did so to one, with a header that nobody had signed | [unsigned-header](bugs/unsigned-header.md) |

It also tested the four arguments that a bug has no fix. Three held, and that of [dropped-replacement](bugs/dropped-replacement.md) was too strong.

## The fourteenth

It attacked cee7cb0, in the simulator and in the rig of the desk, and found no second certificate and no conviction.

| What gave | |
|---|---|
| The cure of led-back missed a step back to an earlier roster | [led-back](bugs/led-back.md) |
| Liars can keep the new roster's first certificate from the honest, and so keep the outgoing key dangerous | [two-ends](bugs/two-ends.md) |
| After a rescue was planned, the old roster went on saving writes | [outgoing-not-halted](bugs/outgoing-not-halted.md) |
| A forged block crashed an operator | [block-out-of-order](bugs/block-out-of-order.md) |
| A mob kept an owner's update waiting for room, under a cure that has since been undone | [updates-refused-in-a-stall](bugs/updates-refused-in-a-stall.md) |

## The fifteenth

It attacked 7e97e08, in the simulator and on real processes.

| What gave | |
|---|---|
| The first cure of outgoing-not-halted, in two ways | [outgoing-not-halted](bugs/outgoing-not-halted.md) |
| Retired keys stopped an operator with a number that could not be encoded | [largest-numbers](bugs/largest-numbers.md) |

About 1,000 random runs with two chains gave three stalls, all of them [leaving-a-rival](bugs/leaving-a-rival.md). That is weak evidence, since those runs do not notice if the cure of led-back is taken out.

## The sixteenth

It attacked 931e9e6, in the simulator, and mostly without retired keys. It found no second certificate, stale answer or conviction.

| What gave | |
|---|---|
| One liar made every plan of a rescue panic | [twin-of-the-first-change](bugs/twin-of-the-first-change.md) |
| The cure of largest-numbers missed the height of a lock | [largest-numbers](bugs/largest-numbers.md) |

No promise broke in 4,000 storms that were harsher than the usual ones. Another 1,500 ended in a rescue, with lying surveys. No saved write that an honest survey showed was lost unlisted. In 41 of them one was lost that no honest survey showed, [as a rescue may](../docs/security.md#a-rescue).

## Not yet attacked

No independent attack is recorded on the cures of [the siege](bugs/siege.md), [withheld-outcomes](bugs/withheld-outcomes.md), [dialling-for-a-proof](bugs/dialling-for-a-proof.md) or [restart-with-a-certificate](bugs/restart-with-a-certificate.md). Other cures that only their authors have tried say so on their pages.

## New seeds

At a7a92e8, seeds 7,000,001 to 7,012,000 of the simulator broke no promise. The slowest to settle after its storm took 42 s, where 60 are allowed. The core has changed much since. With the cure of [framed-on-a-forged-chain](bugs/framed-on-a-forged-chain.md), 2,500 new seeds broke no promise.

Another 86,000 were run while the last fixes were made, each batch on the core of its moment. Nine failed, and all nine pass now. The slowest of the others settled in 29 s.

| Seeds | Failed | What they showed |
|---|---|---|
| 10,000,001 to 10,020,000 | 1 | [hanging-up-on-the-truth](bugs/hanging-up-on-the-truth.md) |
| 11,000,001 to 11,018,000 | 5 | Three showed [forged-under-a-rival](bugs/forged-under-a-rival.md). Two stopped an operator with the error of [shorter-checkpoint](bugs/shorter-checkpoint.md) |
| 12,000,001 to 12,016,000 | 1 | [trimmed-between-leaps](bugs/trimmed-between-leaps.md) |
| 13,000,001 to 13,032,000, at 334185c | 2 | [one-block-for-each-recap](bugs/one-block-for-each-recap.md) and [shorter-checkpoint](bugs/shorter-checkpoint.md) |
| 14,000,001 to 14,022,000, at 29e3698 | 0 | |
| 15,000,001 to 15,003,000 | 0 | |
| 16,000,001 to 16,008,000, at 1d98b10 | 2 | A shortcut in the simulator's own checking of signatures, which made it panic |
| About 14,000 from 17,000,001 | 0 | |
| 19,000,001 to 19,006,000, at e1f8317 | 0 | |
| 21,000,001 to 21,040,000, at f5225de | 0 | |
| 22,000,001 to 22,024,000, at b9ff71f | 0 | None of these three batches showed what the ninth and the eleventh attack had found by scripts. The random adversary does not mislead four operators at once |
| 23,000,001 to 23,032,000, at f888cd3 | 0 | |
| 25,000,001 to 25,054,000, at 931e9e6 | 0 | |
| 26,000,001 to 26,014,000, at 532a441 | 0 | These two batches had the desk that [let updates wait](bugs/updates-refused-in-a-stall.md), which has since been undone |

The aim of 200,000 on the final core has not been reached.
