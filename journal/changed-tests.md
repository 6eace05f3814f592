# Tests that were changed after they failed

A test that is changed to pass may be hiding a fault. Each change below was checked by someone who had not written it, by
undoing it and seeing what failed. Hardware: 2 to 6 of 32 shared vCPUs of an Intel Xeon, model 207.

| Change | Verdict | Now |
|---|---|---|
| The page's test wrote until the liars were convicted | weaker; it hid a fault | original restored |
| The README's liars run under `--wan` | the original demanded what is not promised; a real fault lay beside it | kept; fault fixed and tested |
| Simulator: a clashing, unsent batch is not issued | as strict | kept |
| Simulator: no crashes in the calm | as strict | kept |
| Simulator: liars help a wiped operator back | weaker than it need be; hid nothing | tightened |
| The `slow` liar is late only part of the time | harder in two cases of three | both kept |
| `arkcheck`: `split` cuts off a side's ninth signer | the old premise was wrong, but the new was weaker than it need be | tightened |
| `arkcheck`: `split` counts liars only on a side that has one | stricter | kept |
| Mutations: attacks and seeds run in turn, without `-failfast` | as strict; but the attacks had no control | kept; control added |
| Floods: live bytes in place of the heap's size | allows more, but the old measure was wrong | kept |
| Floods: 256 MiB for valid claims, in place of 160 | weaker; hid nothing | 160 restored |

## The page

`provoke` made up to 100 more claims. It hid that a two-faced batch went unnoticed if another followed before the next
pulse, which 386d8f7 fixed. Without `provoke`, the three original writes convicted all four liars in 6 runs of 6, on 2 cores.

## The README

We traced each write by the client and each record read by an operator, for 60 claims with 4 liars and no delays.

| 13 operators on 2 cores, and the client | Claims lost | The client's 13 writes, first to last | Losses with a write not yet begun when a rival was read |
|---|--:|--:|--:|
| on the same cores | 21 | 5.0 ms (median, of those lost) | 15 |
| on a core of its own | 7 | 0.3 ms | 0 |

A rival is back in under a millisecond. So there are two causes, and both are the scheduler. The kernel gives the client's
core to the operator that its first write woke. Or an honest operator gets no core until both records are in its sockets,
and nothing says which came first.

- *Wrong guess: that a goroutine for each connection is to blame.* Encrypting all 13 copies first, and writing them back to
  back from one goroutine, lost 24 and 19 of 60, against 17 and 13 without. It was dropped.
- *Not done: holding a relayed record back in favour of a client's.* That would beat our liars, but a real one would submit
  its rival as a client.

"First" therefore means first read by the operator. The walk-through without delays tested a race, and `--wan` is the
promised case. But it gives the claim a wide lead, so it would not notice a smaller fault, and **there was one**: what peers
say goes ahead of what clients ask, so a rival could overtake a claim that a busy operator had already read and queued.
Queued claims now go before any relayed record. `TestARelayedRivalDoesNotOvertakeAClaim` failed in 9 runs of 10 before, and
in none of 10 after. It remains that a claim which is turned away as overload has been shown to liars who are not.

## The simulator

**The unsent batch.** No operator can know that a backup holds a batch which never left, so the old referee failed correct
code. The new one still fails a run in which that batch is sent or convicts: with the node's fix undone, the scripted attack fails.

**Crashes in the calm.** With them back, 10 of the first 446 seeds failed, all because the one client that may not retry had
lost its connection. The real client submits again when it reconnects. With the crashes back and a client that does so
(125 times), 5,000 seeds passed.

**Helpful liars.** Without their repeats many recoveries never end, but a wiped operator and a full set of silent liars are
one fault too many. However, they helped even when the faults were within the limit, where nothing may depend on them. There
they are now silent. Of 20,000 seeds 1,854 were such runs, and all passed.

## The slow liar

Claims that lost a race, p50 / p99 in ms: 12 s on `wan.json`, with 100 fresh and 200 contested claims a second, 20 to a name.

| Liars | Always late | Late part of the time |
|---|---|---|
| one, slow | 322 / 352 | 313 / 463 |
| those of `landrush.json` | 391 / 434, 391 / 430 | 375 / 490, 369 / 508 |
| four, all slow | 512 / 545, 512 / 537, 508 / 533 | 389 / 522, 391 / 512, 387 / 508 |

The new liar is the harder one for the headline. Four that are always late do more harm, though, and the change left no way
to run them. That behaviour is back, as `late`.

## The partition

The write that seed 3 saved had a true certificate: liars hold each other's keys, so 5 honest operators and one liar make 9
signers. The test was wrong, and its replacement leaves the judge and the seed's draws as they were. But it counted the liars on
a side that had none of them. In seed 8 that turned 8 honest operators, exactly one short, into 6, where the old test had been
right and harder. They now count only on a side that has one. With that, 11 partitions each for seeds 3 and 8 broke no promise.

## The checker's own changes

A third reader went through the changes made above, by reading them and running the tests.

- *The page* (a585e86) only takes the extra writes out, and *the helpful liars* (3e552a0) only lose a chance to help. Both are stricter.
- *`late`* (7f89ad3) delays what the first `slow` did, and `slow` is unchanged by it: as strict. It had no test, and now has one.
  No workload uses it, and `arkcheck` does not draw it, since that would change every seed's liars. So since 386d8f7 the fault
  tests have met only the liar that is late part of the time, but for one run by hand: seed 3, with `late` for `slow`, broke no promise.

## At the last check

A fourth reader judged these, at af1dc12.

**`split`** (293ad5c) draws the same numbers, and cuts off only seats that it cut off before. A side with no liar has at most 8
seats, and one with a liar is held to 8 signers, so the outage is still real. It is stricter, since more sides are exactly one short.

**`-failfast`** (439b508). A mutation that only derailed an attack's script stopped the run before any seed, and so was reported
as not caught. Now the seeds get their turn. What counts as caught is unchanged, so it is as strict. But a seed counts only if it
passes without the mutation, and since 3ac70f5 an attack had no such control: one failing attack would have "caught" every mutation.
The harness now runs the attacks unchanged first. With the lock broken in the code itself, that control fails. Run in full, the harness
now fails on one mutation, for another reason: see the [last check](final-check.md#noticed).

**Live bytes** (cdc82e5). The limits were not the same in effect: read side by side in the flood of reads at an operator, the peak was
125 to 162 MiB live and 218 to 270 MiB of heap, where growth of 208 is allowed. But the difference is what the process, attackers
included, allocates while the collector runs, and the promise is about what is *held*. The new measure still has teeth: with the pool of
buffers unbounded, all four cases of slow readers and unfinished messages fail, at 71 to 1,669 MiB. No flood test bounds the garbage.

**256 MiB** came in the same commit, which lowered three other allowances. It was not needed. With 160 again, which makes 208 in
all, the test passed 13 runs of 13 on 2 and 16 cores, growing by 120 to 152 MiB; three earlier runs grew by 134 to 171. The code from
before the fixes grew by 174, so this case guards against a regression, and does not show that anything was fixed.

## The referee and batches that went to no peer

A fifth reader judged 95a67c5, by building 0b1c74b with and without it. The diagnosis is right, and the test is as strict.

- Seeds 166801 and 219031 fail without it and pass with it. Up to the failure, the transcripts differ only in the unsent batches.
  In 166801 the client did hold a certificate: round 0 endorsements of 3, 2 and 0, after a proof. In 219031 operator 0 endorsed in
  round 0 at 6.007 s and voted in round 1 at 6.608 s; the referee was shown the endorsement only at 7.045 s.
- No check changed. The referee and the liars only learn of a batch sooner, and it comes from the disk, not from the receipt, so a
  receipt for something never logged would still fail.
- Seeds 1 to 2,000 give the same counts either way, but for one more batch, which is the only one that went to no peer. So the case is rare,
  and the default run seldom meets it.
- With the change, *endorsing a round already left*, *a quorum of 8* and *no fsync before signing* are still caught. The other
  mutations were not run again.
- One side effect: a rollback that loses only such a batch is now known to be one. If no peer can see it, the run ends there, as the
  threat model allows. That ended 40 of the 2,000 seeds, both before and after.

## `TestPage`, again

On 2 cores it failed 3 runs of 17: after three writes, only three of the four liars were convicted. It assumed that each had lied by then. A
tap on the honest operators' connections shows that often one has not (5 runs of 16).

We first kept writing until all four were seen to lie. A reviewer found that weaker, since the further writes could hide a missed lie. We then
guessed that the links were not yet up, which was wrong. Now the test demands that everyone seen to sign two batches under one number is convicted
*before* any further write, and still that all four are in the end. It passed 16 of 16 on 2 cores, and no lie that was seen went uncaught.

**Verdict of another reader: nearly as strict.** It no longer fails when three writes draw no lie, and the tap sees only clashing batches.
Why a liar sometimes says nothing false was not shown.

## `TestALateServerIsNotAskedTwiceAndItsAnswerCounts`

It failed about 1 run in 10. It counted every ask that arrived after its first lookup had returned, but that lookup is a race between three
servers, and a slower copy of it could still be on its way. It now counts the asks for the second name, whenever they arrive, and fails
if it counts none. Its limit of one ask for each server, and its timing, are the same.

## Tests that followed the new formats

These were changed along with [the formats](formats.md), since they spelled out the old ones. Each demands what it did before.

- The log's tests had segments of 100 bytes, which held two to four frames. A frame is now at least a sector, so they have three sectors.
  `TestTornTail` and `TestMissingFramesAreReported` cut at the new boundary of the first frame, and the former has one more case.
- The transport's `TestLimits` sent one page of 1 MiB, which is over a page's limit and can no longer be sent. It sends four of 256 KiB.
- `FuzzDecode` demanded that a message encodes back to all of its input. It now demands a prefix, since fields may follow, and passes over unknown types. `FuzzOneEncoding` still covers signed bytes.

## A second opinion on all that changed from 8b1401e to 25c5222

A reader who wrote none of it went through that range's changes to tests and to the simulator, and ran the review's own tests of its part B against 25c5222, at their
first lengths and seeds. Those all pass, but for `TestZZOneRetiredKeyIsEnough`, which the threat model now admits. The review's probes of formats pass while a fault is
there: those for the log, the ledger and messages now fail. The one for a server of version 2 still passes, since its stand-in lacks the name by which a real one tells its versions.

| Change | Verdict | Now |
|---|---|---|
| `TestEveryByteMatters` skipped vectors over 4,096 bytes | **weaker**: it lost two answers that it had covered, the met exception and the claim since the checkpoint. It hid nothing | skip removed |
| `TestServersLoadWhateverOwnersWrite` replaced the BIND test | stricter where it runs: three real servers, twice the names, and each record compared. **Weaker** without namespaces, where it skips | the same names also go to `named-checkzone` |
| Unbound moved from the tools' test to `TestRecipesUnderASignedRoot` | stricter where it runs, with the same proofs and wrong anchor. Without namespaces only `delv` validates | kept |
| The log's segments of three sectors, and its cuts | as strict: three frames to a segment, cuts at the same boundaries, and one more torn tail | kept |
| `TestLimits`, with four pages | as strict: the same megabyte against the same limit | kept |
| `FuzzDecode` demands a prefix | allows trailing bytes and unknown types, which the format now does. A second encoding of any field still fails | kept |
| The late server's test counts asks for one name | as strict: the same limit, and it can no longer pass on counting nothing | kept |
| The client's memory test, beside the review's | allows 16 MiB in place of 256, and has a second lie. Its messages are 4 MiB and not 31; the review's passes too | kept |
| The client's other tests, for `LostError` and named versions | as strict: the same outcomes and versions, and each certificate still goes to a stranger | kept |
| `keyfile_test` gives a checksummed key in place of hexadecimal | follows a change of behaviour; `owner.txtar` demands that the old form be refused | kept |
| `DNAME` moved from refused to accepted data | follows a new feature, with its own cases | kept |
| The roster scripts' calms: 20 s in place of 3 to 10 minutes | stricter as a deadline, and the verdict after restarting everyone now fails the test instead of being logged. They would miss a fault that comes late; at the first lengths there is none | kept |
| Simulator: liars' pulses name the receiver's roster | right for helpful liars. **Weaker** for hostile ones, which no longer name an old roster after a change, and never a false `Unsettled` | tightened |
| Simulator: the referee accepts an identical vote under a new key | needed, but **wider than it need be**: it also excuses the repeat of a vote that a rollback undid, or from an earlier incarnation | tightened |
| Simulator: links hang up on a retired key | as the server does, but at once, where the server waits a second. So less is heard from a retired operator here | kept |
| Simulator: the calm waits for handovers | stricter: it demands that they end, with no liar's help | kept |
| Simulator: a run goes on after an unseen rollback | stricter: such runs used to end without a verdict | kept |
| Two of the simulator's mutations lost their second edit | stricter: each must be caught alone, and is | kept |
| The gang's test recruits its liar before any operator runs | as strict: only the order of setting up changed | kept |
| `TestEachAimActsAndLeavesNoEvidence`, and the run of `determined.json` | new, so there is nothing to compare. Neither demands that an attack wins, and the second has no `exhaust`, nor a seated `freeze`. One run by hand with both added broke no promise | kept |

With both of the simulator's weaker points tightened in a copy, 4,000 seeds that change the roster (`-from 13 -step 13`) passed, so they hid nothing there.

## Tests that followed bundles and runs

No fault test is among these. Each named something that the protocol no longer has.

- The vector "seat 16 among the suspects" is gone with the header's `suspects`. The vectors' drafts of rosters and genesis files now spell the rules.
  A `batch` vector's value counts the entries that runs select as well.
- The wire's tests filled every field with ones, which made a selection that goes beyond its bundle. They now select the bundle's one record.
- The model's three `FIRST_CLAIM` cases checked eligibility, and a promise that [is withdrawn](runs.md). `HEAD_START` checks the one that replaces it, with a mutation.
- The model's `slot WIPE`, `slot ROSTER` and `slot ROSTER HANDOVER` now run with `RESTATE`, at the same bounds. That only adds signatures. The handover
  used to cast the old key's votes again, and now its endorsements too, as the code does.

## The client's tests, once it wrote through seats

- `TestAWriteIsRefusedOnlyIfItCanNeverBeSaved` failed. It demanded an unknown outcome when two seats of four said "overloaded", and the client now waits for
  the other two. It demands that this write is saved. The unknown outcome, its time to retry, and the record being certified all the same are now demanded
  when all four refuse and yet take the record. Its slanderer and its two busy seats meet a client that writes to all four, so that they are sure to be asked.
- `TestLostReceiptsAreMadeUpFor` and `TestForgedReceiptsAndOutcomesSaveNothing` no longer compiled, since receipts are gone. `TestALostOutcomeIsMadeUpFor` loses each seat's first
  outcome. `TestForgedOutcomesSaveNothing` puts the old lies in outcomes (votes, relabelled votes, a stranger's signature, one signer three times), adds two
  (too few signers, another name), and runs until each has been sent three times, where it used to run for 1.5 s.
- `TestOneLiarCannotFillAClientsMemory` lost its case of padded receipts. Its client writes to all four seats, so that the liar hears of every write.
- `TestWithoutAQuorumOnlyStaleLookupsWork` failed, and the operator [was mended](writing-through-seats.md#what-went-wrong). The test now names the default rules, which it
  had run under before the tests' clusters were given a notice of 10 ms.
- `TestLookupsGoFromASilentServerStraightToOneThatIsThere` builds a shard by hand, and fills in two more fields.
- The tests with 13 operators no longer run side by side. Under the race detector, on a machine with a load of over 100, five such clusters at once did not start in 30 s.

## The simulator, after bundles and runs

**Gone with their mechanism.**

- Eligibility: the referee's check of the first claim, `TestAttackOnTheFirstClaim`, both `FirstClaimWins`, `TestAnyRecordIsEligibleAfterATrueRace`,
  `TestARetiredKeysVoteIsNoGrounds` and one mutation. The promise is now that of notices, and `TestAttackOnALoneClaim` and its two variants attack that.
- The panel, blame, admission, declined records, receipts, and starving a peer that is far behind: their tests in `agree` and `node`.
  The word of five may now put a rival first, so the test that it does not is gone too.
- The referee's bound on open slots was a fixed number for each liar. It is now what their budgets allow, which is far looser under the default rules.

**Scripted anew, to the same end.** Liars can no longer pass on an honest vote of a later round, so in `TestAttackWithAProofBetweenTwoLocks` the network
delivers it; the three mutations of the lock are still caught by it. `retiredLock` gives the rival to the highest-ranked seats, and now checks that all are locked.

**Changed after a failure.** No seed, limit or timing of a run was changed to make it pass.

- The liars could go back an incarnation for good, which made their help useless and hid a quorum from the referee (seeds 4 and 49). They now do so for single messages.
- Once trimming deleted frames, the referee took a log with no batch left for one that had lost it (seeds 10008 and 1378). It now reads the newest frame's header,
  and excuses a retired operator whose seat has changed hands again, which keeps none.
- A handover waited for the old key to learn that it had retired. In seed 144118 that key had been wiped, and every peer in its genesis file had changed keys, so it could
  reach nobody. Such a directory is worth nothing, and the new key now starts afresh, as it did for any other that was lost.
- `TestAttackOnALoneClaim` first gave its notice just after the start, when the seat refused it, and revealed anyway. It now begins a second later.
- The ported liars made rivals in scenarios too, and with no notices won a name in `TestClientDiesHavingReachedOneOperator`. As before the port, they do so only in storms.
- *Closing a roster alone* is now judged by a unit test, and no longer by the seeds. `TestFingerprint` runs only on request, since `TestSeeds` judges the same seeds.
- Two new unit tests followed the change that gave notices a lead, and a larger budget.

## Tests that followed the gate and the mirrors

These went with [the new gate](mirrors-for-crowds.md).

- `TestARelayedRivalDoesNotOvertakeAClaim` is gone. It held the operators' loops still, to see that a client's record went before a peer's; clients no longer
  reach every operator, and notices protect a claim. `TestAGatewayCannotTakeANameThatABrowserClaimsThroughSeveralSeats` shows the rival to a seat first.
- `TestFloodLeavesRoom` demanded that every newcomer evicts someone at once, which is what had to go. `TestAMobCannotKeepANewcomerOutForLong` demands a place within
  28 s and no request cut off, against a mob that never rests, and `TestThoseWithManyMakeRoomFirst` keeps its other demand. The gate has 256 places there, not 4,096.
- `TestBudgets` no longer asks about `Suspect`, which is gone. `TestWhatCountsAsOneSource` sets the 64 connections that used to be the default.
- `TestOneSourceIsHeldToItsShare` demanded that a third connection gets no reply, and passed because the source could not pay for it. It now waits until the source can, and demands a 503 with a time to retry.
- The HTTP API's `TestEvidence` lost a name to its liar once, under the race detector. It ran with a notice of 10 ms, which promises nothing on a busy machine. It now has the
  default rules, and still demands that every claim is won and the liar convicted. Each of its 300 attempts takes 0.65 s longer.
- `TestAnOperatorsHandshakeOutlastsAFloodOfTheLobby` failed after a fix to the gate, because its operator now got a place and never saw the lobby. It fills the spare room first, and demands the same.

## The lab's liars, after lanes

- `gang`: `TestEachAimActsAndLeavesNoEvidence` lists the new moves' deeds, reads runs when it looks for evidence, and now also demands that the seat is of use after its attack. That
  demand failed at first; the gang was mended, and the test waits for the seat to rejoin. It gives the roster small budgets, since the moves spend them all. `TestASlotHasOneSpeaker`,
  `TestOpenersAreRefusedForTheirNamesAlone` and `TestAFrozenUpdateIsKeptFromTheCodeInsideUntilItIsCertified` went with the mechanisms that they tested.
  `TestTheGangNeverSharesAnIncarnationWithTheCodeInside` stands in for the first.
- `liar`: `TestForgeriesAreWellFormedAndDoNotVerify` counts nine more lies for each theft, which are its bundles. `slow` is now late with all but its pulses, since there is no panel to
  stay on. An equivocator no longer learns a partition from the honest operators' complaints, which are gone; it divides them in halves.
- `flood`: the limits are the same. Hostile writers name every seat first, there are no receipts to tap, and `TestNotices` is new.

## A slow seat that is not busy takes notices

`TestSmoke/wan` failed once on a starved machine: a seat whose answers were late refused every notice, at 100 writes a second. The system was changed, and that
test was not: a seat now refuses a source's notices only if that source has a backlog, or it has had to refuse a source with none. The unit test `TestACongestedSeatAddsNoWorkThatItCanPutOff` had demanded the old
behaviour, so its line on notices moved to `TestACongestedSeatKeepsToItsWindow`, which now tests both sides of the new rule.

## Tests that assumed a quick machine

- `TestWithoutAQuorumOnlyStaleLookupsWork` failed once under the race detector, on a loaded machine. It stopped seats 0 and 1 the moment that its claim was saved, and then demanded
  the record from the other two. They need not have had the certificate yet, and a stale lookup does not promise it. It now keeps up a seat that has announced the outcome. It
  waits for nothing more, and its demands are the same.
- `TestASeatThatLeavesOnceANoticeIsRipeDoesNotDelayTheClaim` failed once under load. It took the notice for ripe a second after the first two seats had it, which is untrue if
  one of them refuses it. That cause was argued, and not reproduced. It now waits until the client's holders have had the notice for that second, and one of those leaves. The demand is the same.
- `flood`'s `TestReads` failed on two shared cores, with 337 MiB of growth where 301 were allowed, and ranged from 169 upwards. A heap profile showed 76 MiB of tickets, within their bound, and
  mostly garbage for the rest, the attackers' own included: what is allocated while the collector marks counts as live. Making less garbage in `codec` and `record.Sum` changed nothing, and was dropped.
  The measurement now gives the collector no slack, and reads 118 to 129 MiB. So that the tests are no weaker, the two whose readings fell are allowed less: `TestReads` 173 MiB, and `TestValidClaims`, whose
  reading fell from 189 to 148, 261. Both had 301. The floods are the same.
- The mutation "an update on the word of five" no longer compiled, and so was not caught. It is spelt another way, with the same effect.

## A second opinion on the redesign

A reader who wrote none of it compared every test that was changed or deleted from 10ee9ae to 215b7c8 with what it replaced. That covers the sections above, from *bundles and runs* on.
A star marks a change that they had left out. A verdict comes from reading, unless it says what was run.

### Weaker than they needed to be

| Change | What was lost | Now |
|---|---|---|
| The referee's bound on open slots | It had almost no teeth. With a core in which any plain entry opens a slot, 1,000 seeds passed | no more than the liars have bundled, either; that core fails seed 2 |
| Hostile liars' pulses, from the review before | Old rosters and a false `Unsettled` | tightened. The referee's excuse for repeated votes already had been |
| The failing disk's tap lost its receipts | A signature now reaches a client in an outcome, which was not tapped | outcomes are tapped, and the client writes to that seat |
| The gang's witness reads runs | It passed over a run that overtook its bundle, and any evidence in it | read when the bundle comes |
| \* `TestTargets` was deleted | Its mechanism remains | half restored; see below |
| \* `TestAForgeryCheckedAfterTheDecisionIsUncountedOnce` was deleted | The race remains, at the desk | `TestAForgeryCheckedAfterTheDecisionLeavesNothing` |
| Two tests of forgers and `TestLiarsCannotMakeItShed` went with admission | Their promises remain | `TestForgersKeepNobodyFromASlotOrFromTheSeat`, `TestLiarsCannotCongestASeat` |
| \* `TestAnUpdateIsTakenOnNobodysWord` | That a client's forgery is refused, though every peer votes for it | demanded again |
| \* `TestVotesOnceInARound`, and the test of a late proof | The ninth vote heard; a proof made of late votes, and not shown whole | both restored |
| The congested seat's notices | The new rule is tested on both sides, but a notice that was dropped in silence would have passed | it must be passed on |
| `TestFloodLeavesRoom` | A gate of the default size, and a mob with more addresses than places | both added. Room at once for everyone is rightly gone |
| `TestBudgets` without `Suspect` | Nothing there showed that a forgery costs anything | the fine is demanded |
| \* The wire's samples never set `Brief` | That field's round trip, and its truncations | a brief answer is a sample |
| The mutation *an update on the word of five* | It no longer compiled, so the run of mutations failed | mended, and caught |

All of these pass, so none hid a fault of the registry's. The tighter simulator passed 3,000 seeds, and 1,500 that change the roster. The roster scripts also passed once with calms of 3 minutes.

### As strict, or rightly gone

| Change | Verdict |
|---|---|
| Client: refused only if it can never be saved | stricter: two busy seats must not stop the write, and the unknown outcome is still demanded |
| Client: lost and forged outcomes | as strict. It fails if the client verifies nothing, takes another name, or counts one signer three times; each was tried |
| Client: padded receipts; no quorum; the shard built by hand | the first is rightly gone, and the others demand what they did |
| Client: a seat that announced the outcome stays up | as strict: that any two seats know at once was never promised. The other that stays may still be behind, and be the one to answer |
| Client: the seat that leaves once a notice is ripe | as strict: it is now sure to be a holder. The wait trusts the client's own count of them |
| Clusters of 13 start one at a time | the same demands and deadlines, with less chance load beside them |
| \* Tests' clusters have a notice of 10 ms, and `TestEvidence` the default | as strict: no promise about rivals rests on the short one |
| Vectors; \* new excuses in `cert`'s mutations; \* JavaScript skips `bundle` vectors | one vector is rightly gone. The excuses are for new or renamed code, and only operators read a bundle |
| The model: `RESTATE`, and `HEAD_START` for `FIRST_CLAIM` | the first only adds signatures, and the old mutations remain. The second checks a smaller promise, and assumes the head start that notices are to give |
| Eligibility, the panel, blame, shedding, receipts, peers far behind; `TestARelayedRivalDoesNotOvertakeAClaim` | rightly gone. But the referee judged the first claim in every seed, and judges its successor in three scripts only |
| \* The other transcripts of `agree`, and the tests that moved within `node` | as strict, with rounds renumbered. `TestUnlockControl` repeated `TestALaterProofUnlocks` |
| \* The referee reads a batch in the order that the rules allow | as strict, since a batch is signed whole. *Endorsing a round already left* is still caught, when run |
| The scripts that were written anew | as strict: the three mutations of the lock are caught, when run. `retiredLock` is stricter |
| Liars' incarnations; trimmed logs; the stranded handover; the lone claim's start; rivals only in storms | each corrects the harness, and no wider than its case. The handover is excused only for a lost disk that knows no honest key |
| Each mutation has one judge; `TestFingerprint` on request | 26 of the 27 mutations remain, and the other was of eligibility. *Closing a roster alone* is caught, when run, but no longer by a whole registry |
| `TestOneSourceIsHeldToItsShare`; the lobby; `TestWhatCountsAsOneSource` | the first is stricter, and the others as strict |
| `gang`'s deeds and three deleted tests; `liar`; `flood` | they follow the new moves. The seat's use afterwards is a new demand, and the floods' limits on memory are the same |
| \* Scripts, settings and alerts that named `open_slots` or the panel | as strict, with another name |
| The last reviewer's own: every byte of large vectors, `named-checkzone`, `--handover`, later formats | they only add demands |

**A mob with no seat** went for every operator, and now goes for 5 of 13. That half of `TestTargets` fails, and was not restored. Clients can write
through the other eight, so this mob may be a weaker attacker than before. That was not measured.

`TestASecondRecordIsAskedOfWhoeverHasLeftRoundZero` demanded the request within 100 ms. The request now waits 400 ms on purpose ([lanes](lanes.md)), so the test demands
none by 300 ms and one by 460.
`TestAClaimIsTakenOnTheWordOfFive` used a claim with no notice, which the word of five now leaves to wait ([notices](notices.md)). Its claim has a notice now; its
assertions are the same.

## A third opinion, on the last of them

From the author of [the check of the redesign](redesign-check.md), who wrote none of these changes.

| Change | Verdict |
|---|---|
| The congested seat's notices, as changed again in db6b1c3 | as strict for the new rule: it fails if nobody's notices are refused, or everyone's; both were run. But no test of `node` failed when a source with a backlog kept its notices. `TestASourceWithABacklogIsRefusedItsNotices` now does |
| `TestASecondRecordIsAskedOfWhoeverHasLeftRoundZero` | the deadline is later, on purpose, and now bounded on both sides. It fails with a wait of 50 ms, and of 500; both were run |
| `TestAClaimIsTakenOnTheWordOfFive` | it still fails on the word of four, or of six; both were run. It had lost the claim with no notice, which `TestAClaimWithNoNoticeIsTakenOnTheWordOfFiveOnceItIsRipe` restores |
| The second reviewer's own, in d7acd1a | by reading, they only add demands, or tighten a bound. The liars' new pulses draw on the seed, so each seed is a different run than before |
| `flood`'s measure of memory | a fair correction, by reading. The readings fell by 41 MiB or more and the limits by 40 and 128, which leaves about the same room above them, or less |
| The mutation *no postponing under congestion* | spelt anew to follow the code, with the same effect, by reading |

The two new tests were each seen to fail under the mutation that the old ones had let by.

## The *Roster* schedule

[Its first run](redesign-check.md#what-falls-short) failed, and two schedules took its place. This is from someone who wrote none of them, and read that run's logs and history.

**The failure was outside the promises.** Beside 3 liars, operator 3 was rolled back at 27 s. The change of key that was asked for at 6 s took effect only at 30 s, and retired an honest operator.
From then on 8 honest operators had their memory, where progress is promised only with 9. The schedule was wrong, since it went by the clock: it also asked for its second change
before the first newcomer was live, which [operating.md](../docs/recovery.md#replacing-an-operator) says not to do.

**That does not show that no bug lay beside it.** Both recovering operators reached the others' checkpoint, and were never let in. Only one of the liars was a withholder, and the logs do not say
who had cleared them, or which slots were still open. Nor do they show that a busy machine was all that made the change slow.

**The two replacements were weaker than they need be.** They keep the seed, the load and the times, and in neither can liars and lost memories come to more than four. But one drops a liar and the other the rollback, so
no rolled-back operator had to return with only 9 honest ones to clear it. A third schedule restores that: the original without its first change of key. It was run once, at 9ffa525, with no violation, and the
operator was back in 4.2 s. A rollback to a disk from before a change, beside 3 liars, was [tested later](recovery.md#why-two-recovering-operators-were-never-let-in). None of these schedules is kept in `workloads`.

## `TestPage`, a third time

It lost its first claim to a liar, once in the suite and then in 3 of 48 runs, 24 at a time. Its four liars race every claim, and it ran with a notice of 10 ms. It now has the default rules, and
lost none of 48. **Verdict of another reader: the test was wrong, and this is as strict.**

One of those 48 failed otherwise: a liar sent two batches under one number, and was never convicted. That demand stands, and the system was changed. A header that came and went was shown to one peer, and is now
shown to all three while there is room. **That did not cure it: 1 of the next 48 failed in the same way.** The cause is not traced. The same reader found two gaps that remain: a pulse has only 7 spare places,
and a header that arrives after a later one is never passed on. No promise rests on conviction, but this test does, so it could still fail on a starved machine. The sample has since been [replaced](steady.md#convicting-a-two-faced-batch).

## Making the suite steady

Each package's tests were run in many copies at once, on 2 or 8 shared vCPUs. These failed, and were changed. Faults of the system that the same runs found are in [steady](steady.md).

| Test | Why it failed | The change |
|---|---|---|
| `TestRealSecondariesFollowTheRegistry` | 5 runs of 48. Its data had nine possible values, so 1 time in 12 the "one write" changed nothing. The zone then looked right before that write had been published, and the transfer was empty | every write's text is numbered. A write that changes nothing is now made on purpose, in every run |
| `TestTheCertificateOfARaceIsAskedForSoon` | it demanded that two *endorsers* be asked. Since 1a791e2 the rule, in the code and the protocol, is any two who are present, and the test passed by the luck of the dice: 10 pairs in 66. An unrelated change drew other numbers | it demands two in all, where it had set no bound on the others, and that neither is one of four silent peers. The deadline is the same |
| `TestExport`, and the script `names` | 2 runs of 8. `named-checkzone` looked the zone's name servers up through the machine's own resolver, at 5 s for each lost query, which used up the test's 30 s | `-i local`, as the documents advise and the other test of zones had. It leaves out only those lookups |
| `TestScripts` | 2 runs of 8. Two copies found the same block of ports free before either had used it | a script holds its block's last port for as long as it runs |
| `TestWithoutAQuorumOnlyStaleLookupsWork` | 1 run of 30. The claim that only sets the scene was a single attempt, and was refused as overloaded. By reading, a seat that stalls for 100 ms must refuse the notices that it holds | that claim, and six like it in other tests of the client, use `Save`, which tries again. Writes whose single attempt is the point still use `Submit` |
| `TestAMobsHandshakesAreBoundedAndANewcomerHasItsTurn` | 1 run of 32. All its connections arrive at one instant, and the scheduler let a source's later ones, which have a smaller budget, queue ahead of its first | each queues before the next arrives. The numbers and the limits are the same |
| `TestLiarsAndOnePassingRefusalDoNotEndAQuestion` | the mirror was at fault | the old case is as it was, and one with a late refusal is added |
| `TestPage` | 1 run of 48, 24 at a time on 6 busy cores. The one lookup that follows the change of roster was refused with a 503. By reading, nothing fresh can be shown until a checkpoint has been made without the retired key | it waits for the mirror to answer again before it reloads the page. **It no longer bounds that time by one lookup's patience**, but by a minute |
| `TestAHeaderThatCameAndWentIsShownToSeveralPeers` | it did not fail, but its mechanism is gone | `TestOneTwoFacedBatchIsEnoughToConvict` demands that all 12 peers be told, where it demanded three, and of a header that came late |
| `TestHangingUpOnAForgerCostsNoClaimItsNotice` | 2 runs of 240, 60 at a time, traced: a stalled seat had refused a notice, so a third was given *before* the forgery | the same demand, of one attempt in four, as its neighbours have. **That would miss a fault that comes only sometimes.** With the rule taken out of the client, it fails |

## `TestEveryFieldTravels`

It demands that no message decodes when it is cut short, and failed when `Status` gained its first fields behind `More`. The protocol says that such a message may end where it used to. The test now allows
that one length, and demands that the result is the older message. Every other length must still fail.

## With rescues

| Test | Why it failed | The change |
|---|---|---|
| The vector "a checkpoint without a certificate" | Such a checkpoint may now be a rescue's that the reader has yet to hear of, and a reader that took it for a forgery would ban an honest mirror | its verdict is `unknown-roster`, and was `invalid`. Both refuse it |
| `TestEveryFieldTravels`, `TestNewFieldsAreSkippedAndNotKept` | They filled in all three proofs of a `Certified`, which holds one | they clear the new one, as they did the checkpoint. The vectors carry it |
| `TestCertifiedVectors` | The second checker takes each change once, and two new vectors show one that is known | it skips those two |
| `TestRescue`, before it was first committed | 2 runs of 24, three at a time on 2 vCPUs: a liar won the race for the name whose certificate is renewed at the end. The notice is 10 ms, so nothing promises otherwise | that one claim is made before the liars start. The load, the faults and the checks are the same |

**Verdicts of another reader:**

| Change | Verdict |
|---|---|
| The vector | **As strict.** One exact verdict is still demanded, and it is a refusal. A liar gains nothing: it could always get that verdict by naming a roster that does not exist |
| The wire's fixture | **As strict.** The value that travels is the one that did before. The third form is pinned byte for byte by the vectors, which three decoders read |
| The second checker's two skips | **As strict.** Both are new, and both are `ok`, so the checker errs by refusing. It still runs the rival rescue and every `rescued` vector |
| `TestRescue`'s first claim | **The test was wrong, and this is as strict about rescues.** It was the theft of a lone claim: a liar among the five seats makes a rival on seeing it, which waits only for the drill's notice of 10 ms, and a starved operator takes longer than that to vote. With the same cluster and liars, three at a time on 2 shared vCPUs, they won 55 of 288 lone claims at 10 ms, and 0 of 288 at the default 1.3 s. The drill's own writers are still exposed to that |
| `rescued` is exit code 9 in `TestVerifyJudgesEveryPublishedFile` | **As strict.** It is a new verdict, of new vectors, and one exact code is demanded |
| Four new excuses for mutants | **One was sound, and three hid untested rules.** `Roster.Rescue` only builds. `RestartBetween`'s bounds and the clearing of a reused `Certified` now have tests of their own. The guard in `Answer` against another goroutine could have none, so the checks are in an order that needs no guard, and its excuse is gone |

Two cases of `TestWhatIsCarriedOver` now demand that a slot be listed, where they demanded that it not be: the rival in the first could have been saved. They demand the same records. `TestARescueNeverUndoesAnEarlierOne`
halts its directory before it applies, as `apply` now requires.

`TestVerifyJudgesEveryPublishedFile` failed on the new vector "no blocks", which is `ok`: `ark verify` has always refused a file that proves nothing. The test now demands that refusal.

## arkcheck's relays

Three copies of the upgrade test at once, on 2 cores that other work shared, all hung, two of them before any operator was live. To tell who was calling, a relay searched the file descriptors of all 13
processes, for each of some 800 connections. Once that took longer than a handshake may, the operators dialled again, and the searches piled up. A relay now tells the caller by its source address. No limit,
timing, load or seed has changed, and a connection from any other address is still dropped.

The test's "next release" also broke twice, when other commits changed the lines that it edits. Once it did not compile. Once its new field landed in the middle of a pulse, which had grown, and the test rightly found
that the upgraded operator never came back. The field now goes at the end of every message, which is stricter.

**It can still fail on a starved machine.** Two copies at once on 2 cores passed 2 runs, and then failed 4, while the whole suite with its browser had those cores too: a process took 20 s to restart, and writes outlasted the minute that
`arkcheck` allows. That limit stands. Two of those runs also reported unequal roots, for the stopped operator, which the schedule then left down and now restarts. With one copy on each of two pairs of cores, which other work shared, 20 runs of 20 passed.

## `TestLookupsGoFromASilentServerStraightToOneThatIsThere`

It stepped a reader by hand, and demanded that an overdue lookup wait for a reply to a probe before it went anywhere. That wait was removed [on purpose](lookup-tail.md), and the test failed.
Two tests replace it. `TestLookupsLeaveSilentServersLongBeforeAnAnswerIsDue` has the same four silent neighbours, allows one of them to be asked, and demands that the lookup reach the live server after 190 ms, where the old one allowed 450.
`TestAnsweringProbesIsNotEnough` has its last step.

## With juniors and the intake

Each was checked by someone who had not changed it, by breaking the rule that it stands for.

| Change | Verdict | Now |
|---|---|---|
| `TestAJuniorClaimIsLetInOnceARepairHasNotHelped` became `TestNoWaitLetsAThiefsClaimIn` and `TestAJuniorClaimThatFiveStandForIsLetInOnceCoordinatorsHaveFailed` | **The old test was wrong, and the two are stricter.** It demanded that a thief be let in after 10 s although nobody else had voted. Putting that rule back fails the first. The second keeps the demand that no slot freezes, and fails if the operator gives way one round early or two late | kept |
| `TestACongestedSeatAddsNoWorkThatItCanPutOff` became `TestACongestedSeatPutsOffOnlyWhatAPeerMayHaveInHand` | **The old test was wrong, but the new one lost a demand.** A mob can congest a seat for good, so backups and repairs must go on, and it fails if repairs stop. But no test failed when a congested seat repaired as many slots as any other | `TestACongestedSeatRepairsOnlyAFewSlotsAtATime` is added, and fails then |
| The rig ticks again when the node asks to be woken at once | **Right, since the real loop does, but too kind.** It gave up in silence after 100 ticks. Its clock also stood still, so a timer for the next instant never came due, and at least eight tests ran into that limit | its clock moves with each tick, and a node that asks 100 times fails the test. None does |

## With certificates made beside the core

`TestTheFirstSeatBundlesAtOnceAndTellsTheOutcome` failed, because it expected the outcome in the very turn of the ninth endorsement. It now lets 20 ms of the rig's time
pass first, and demands the same. The mutation "a flag that is ignored" follows its line to `lanes/ripeness.go`.

## A second opinion on the rest, from 764b7f5 to 2cc8fd6

From a reader who wrote none of them. A verdict comes from reading, unless it says what was run. A star marks a change that this page had left out.

### Weaker than they needed to be

| Change | Verdict | Now |
|---|---|---|
| `TestHangingUpOnAForgerCostsNoClaimItsNotice`, one attempt in four | The old test was wrong, but this excused anything. With the rule broken half of the time, it failed 2 runs of 20 | An attempt is excused only if a seat refused something, or it took long enough for a notice to lapse. See below |
| `TestTheCertificateOfARaceIsAskedForSoon` | The old test was wrong, but **this too passed by luck**: it still passed when the two were drawn from all peers, silent or not | It has ten races, and fails then |
| Seven claims use `Save` | Six only set a scene. But the second claim of `TestAnIdleConnectionIsDroppedAndMadeAgain` is its point, and there are no notices to refuse | That one uses `Submit` again |
| `TestTheFirstSeatBundlesAtOnceAndTellsTheOutcome` | It had to let background work be done, but 20 ms would also let the outcome wait for a timer | The work is done, and no time passes |
| \* `TestLiarsCannotCongestASeat` certifies each claim | Right, since a source whose claims are never certified is now limited on purpose. But one of the nine endorsers was a liar | Only the honest vote and endorse. It fails if the window waits for ten answers |
| \* `TestAClaimIsRefusedIfItsNoticeWouldBe` has a new scene | It fails with the refusal taken out. But it no longer told that refusal from an earlier one | It demands again that nothing was refused before |

With only a refusal for an excuse, the forger's test failed 6 runs of 20 under the half-broken rule. But it also failed 1 run of 960 on correct code, 40 or 80 at a time on 2 vCPUs, in a run of 30 s.
That did not recur with a trace on, so **its cause is a guess**: the notice lapsed, or a seat was late to read an earlier claim's. The first is now excused, and the second is not counted.
These runs also found that `LetTimePass`, which only tests have, could panic on a connection that had no timer yet. That is mended. At 80 copies and more, clusters often miss their 30 s to start.

### Weaker, and left so

| Change | What was given up |
|---|---|
| \* `TestOwning`'s thieving operators run only under `-steal` | **The test was right, and the fault is still there.** With 3 copies on 2 vCPUs the thieves won 0 claims of 15, and with 6 they won [3 of 12](owning-in-a-browser.md#how-we-know). No routine run has a browser's claim meet thieving operators |
| \* `TestOwning`'s other changes | Its 3 minutes bound no speed, and it presses a button up to ten times when the page says that it was refused. A name that is lost still fails it. Two assertions were changed before its first commit, so there is no diff to judge. As it stands, it demands that the thieves gave notice, and not that they sent their claim |
| `TestPage` waits for a lookup after the change of roster | The wait is by [design](retired-keys.md), and the operators' guide now says so. This test would no longer notice if it grew to a minute |
| \* Python's live test claims names until one is saved | It cannot notice theft. Its subject is the verifier, whose checks are all exact, and without notices nothing was promised |

### As strict

| Change | Verdict |
|---|---|
| The two tests in place of `TestLookupsGoFromASilentServerStraightToOneThatIsThere` | They allow one silent neighbour to be asked, on purpose, and have an earlier deadline. One or the other fails with no probe of all, with no handicap for the silent, and with none for the overdue; all three were run |
| `TestEveryFieldTravels` | The protocol allows that one length, and what it decodes to is compared |
| `arkcheck`'s relays | Its liars have no mob, so they all dial from the address that is looked for. A wrong address would cut an operator off, and fail the run |
| The upgrade's schedule, and its next release | A stall still fails it, and every message now has the new field |
| Two cases of `TestWhatIsCarriedOver` | The same records, and one exact count of slots given up. To list a slot that may have been saved is the safe side |
| `TestARescueNeverUndoesAnEarlierOne` | One more step to set the scene, and the same assertions |
| `TestVerifyJudgesEveryPublishedFile` | One exact code, for a refusal that `ark verify` had before |
| `TestRealSecondariesFollowTheRegistry`, `TestLiarsAndOnePassingRefusalDoNotEndAQuestion`, `TestOneTwoFacedBatchIsEnoughToConvict` | Stricter: each has a further case or demand |
| `-i local`, the scripts' ports, and the order of the mob's handshakes | They take out the machine's resolver and its scheduler, and change no demand on our code |
| The mutation "a flag that is ignored" | The same effect, where the line has gone |

## `split` saw only one side of each race

`TestEachAimActsAndLeavesNoEvidence` once waited two minutes in vain for `delay` to contradict itself. The move `split` knew of a race only from two honest bundles, and a seat that has voted for one claim
does not bundle its rival. With both racers on one client, and so on one first seat, 2 of 20 copies saw no such pair in 8 s. The failed run's own seats were not logged, so that is the likely cause and not a proven one.

The move now also learns from what clients submit to the liar. That case of the test has one more client, which races through every seat; its other load, its limits and its demands are the same.
The forced set-up then passed 60 of 60. The sieges in [the journal](siege.md) were measured with the weaker move.
A second reader found the change sound, and weaker in one way: the test would now pass if `split` learned nothing from bundles, or if honest seats wrongly stopped bundling rivals.

## Under stalls

These were found by running tests in several copies on 2 shared vCPUs, and by freezing them at random: see [steady](steady.md#a-second-round). A second reader [has judged them](#a-second-reader-on-all-that-changed-since-b3d01ec).

| Test | Why it failed | The change |
|---|---|---|
| `TestWithoutAQuorumOnlyStaleLookupsWork` | `make test` ran 32 registries in one process under the race detector, beside seven other packages | none to the test. The Makefile runs four at once |
| `TestLiarsCostLittle` | It did not fail, but took over three minutes under the race detector | That run fetches a tenth of the state from the same liars, and **no longer checks the limits of time and bytes**. They are simulated, and the ordinary run checks them as before. With a tenth, liars who turn silent halfway cost 5.3 s, where the whole state is allowed 3 |
| `TestAWriteIsRefusedOnlyIfItCanNeverBeSaved` | 3 runs of 300 under stalls. It began when two operators were live but did not hear a quorum yet, so the client rightly passed them over | `inproc` waits until every running operator hears all the others, in every test. Then 600 of 600 passed |
| `TestEveryStepOfANamesLifeCanBeRunTwice`, `TestANewKeyCarriesOnFromTheOldKeysDirectory` | 3 runs of 12 and 1 of 16 under stalls. A single attempt at a claim was refused as overloaded, as a stalled seat must refuse the notices that it holds | `Save` in place of `Submit`, with the same demands of the outcome. So too in eight tests that had not failed, and do not count attempts |
| Five tests of the client that need a single attempt | They had not failed for that reason, but could | Their registry has no notices, which none of them is about: see `withoutNotices` |
| `TestSmoke` | On 2 vCPUs of a busy host, 3 of its 2,500 lookups were refused, and 40 in another run: its load takes all of both cores, so it was a test of speed | With fewer than four cores it offers the same operations over 40 s in place of 10, and still demands that none is refused. **So a small machine no longer shows that rate.** With four or more it is as it was. 4 runs of 4 passed |
| `TestRunsKeepApartAndAKilledOneLeavesNothing` | It had not failed, but counted processes by the name of a namespace that had ended, and the kernel gives that name to the next one | It keeps the namespace open. It counts the same processes |

## A second reader, on all that changed since b3d01ec

The reader wrote none of it, and read up to 452546b. "Fails" means that the code was broken on purpose, and the test then failed; the other verdicts are by reading.

| Change | Verdict | Now |
|---|---|---|
| `TestACoordinatedRoundLastsSixGraces` is given a proposal | **Weaker.** It fails at five graces and at seven, but it gave up the round of a silent coordinator. That now lasts seven, which the protocol did not say. Only the simulator noticed an operator that never left after passing | That scene has a test again, and the protocol has the rule |
| `checkSlots` skips slots that are gone | **Weaker.** They must be allowed until the next sweep, but then only the simulator noticed a sweep that kept them for ever | It counts them, and the unit tests fail too. Nothing notices if a checkpoint leaves its sweep to the one of every second |
| `TestSmoke` at a quarter of the rate, below four cores | **Weaker there.** The old test was wrong, since an overloaded registry may refuse. But the new one also drops its checks of safety at the old rate. Each race still comes all at once | `TestSmokeOnAMachineThatCannotBearIt` runs the old rate too, and allows refusals in that run alone |
| `proposal nil` for `vote nil` in the transcripts | As strict. Four fail if the lock is ignored, even if only after a pass | kept |
| The absent coordinator; the last round without one | As strict. They fail with no skipping, and with round 3 cut short | kept |
| `TestAPassIsTakenBackByAVote` has an absent coordinator | As strict, under the new rule for nine passes. It fails if eight are enough, and if a vote takes none back | kept |
| The simulator's liars, and `voted`, take a pass for a nil vote | As strict for safety: the eight mutations of locks, votes and quorums that were run are caught. But the liars pass almost only in reply to a pass, so the seeds say little about what false passes can delay | kept |
| The pledge; the operator that missed the notices | As strict. The first fails at 3 notices and at 5, the second if the wait is a quarter shorter | kept |
| The early notice; `beforeItGrew`; `vectorRules` | As strict. The claim still waits the same 300 ms, and the test fails without that. One exact length is allowed, and its value compared. The vectors are the same bytes | kept |
| `Save` for `Submit`, and `withoutNotices` | As strict for what each test is about. `Save` tries again only after an overload, so it cannot hide a lost outcome. Other tests still demand that one attempt with a notice succeeds | kept |
| `inproc` waits until all hear each other | Sound, and one more demand. Tests no longer meet a registry's first moments by chance | kept |
| `TestLiarsCostLittle`; the Makefile; the namespace that is held open | As strict. Every package still runs, the same ones under the race detector and one more, and the ordinary run keeps both limits | kept |
| The lab's bad name and forged page | Stricter: they now reach the checks that they were meant for. Other garbage is still malformed | kept |

**One change has had no second reader.** When the default notice fell to 1,000 ms, two tests of a late theft stopped catching their mutations. They now spell out the 1,300 ms that they were written for (a23d42b), and catch them again.

### `spread` is wrong, and is not yet replaced

This is from the documents and the schedule; the reader did not run it. Three liars and a newcomer are four faults, and the rollback is a fifth unless the newcomer is in by then. That is 21 s after the change is submitted, and for 7 of those
no 9 honest operators can hear each other. The wipe gives the rollback 16 s in the same way. Nothing promises either time: [the only limit](../docs/testing.md) on a return is 60 s. Beyond four faults
[the registry may stop](../docs/security.md#too-few-operators). So a failed run shows no broken promise. Nor does it clear the system, since it cannot tell a newcomer that needs 25 s from one that is stuck.

A replacement that is as strict keeps the seed, the liars, the rates, the flags, every fault and every check, and differs only in this:

- The rollback waits until the newcomer is live in both shards, and the wipe until operator 3 is. Neither comes sooner than now.
- The faults after each keep their distance from it, so that the pause still hits the rollback's recovery, and the killing of all hits the wipe's. Those before the rollback do not move.
- Each of the three returns must take at most 60 s from its fault, outages included. A wait that runs out **fails the run**. Each time is reported.
- The load and the attack go on through every wait, until the third return, and for at least 13 s after the last fault.
- It is seen to fail when nobody clears a recovering operator, and its runs are all counted.

That gives up only the unpromised 21 and 16 s. It would not excuse `swamped-roster`, whose recoveries of [69 to 142 s](stalled-checkpoints.md#the-numbers) are over that limit.

## Staying out after a proof

Two tests of the node demanded the very rule by which [claims were stolen](bugs.md#found-by-an-independent-review): that a seat which has seen a proof neither bundles nor pledges.

| Test | What it demands now |
|---|---|
| `TestABackupThatHasSeenAProofStaysOut`, now `TestABackupStaysOutOnlyOnceItHasTheCertificate` | A backup bundles a record that has only a proof, and does not bundle one that has a certificate |
| `TestASeatPledgesAClaimThatIsOverdue` | A seat pledges the claims with no votes and with only a proof, and not the one with a certificate |

Their times are unchanged. The mutation "no staying out after a proof" went with the rule.

## On a simulated clock

These tests now run under `testing/synctest`, on a network in memory: see [steady](steady.md#a-third-round-a-simulated-clock). `git show -w 05e5b53` shows the change without its indentation. [A second reader](#the-third-cores-tests-checked-by-a-second-reader) has judged it.

| Tests | Why | The change |
|---|---|---|
| `TestLiarsAndOnePassingRefusalDoNotEndAQuestion`, `TestOneLiarCannotFillAClientsMemory`, `TestAPreparedClaimWaitsForNothingAndIsNotRevealedAhead`, `TestAClaimIsRevealedOnlyWhenEnoughSeatsHaveKeptItsNotice` | They failed when their process was frozen for 3.5 s at a time | Only the clock and the network. Their limits, load and demands are the same |
| `TestHangingUpOnAForgerCostsNoClaimItsNotice` | The same | One attempt in place of four, and no excuse |
| `TestAColdClientShakesHandsOnlyWithTheNearestThatItNeeds`, `TestAColdClaimsNoticeRidesInTheHandshakeAndIsNotGivenAgain`, `TestTheFirstRefusalForGoodWidensAWrite`, `TestANearSeatThatRefusedTheNoticeIsToldWhenTheNameIsOut` | They passed if one attempt in ten, or in 40 s, went well | One attempt |
| The gateway's `giveNotice`, and the client's `readUntil` | One asked twenty times, and the other allowed refusals | Any refusal fails the test |
| The other tests with a registry in `client`, `mirror` and `httpapi`, the two of an operator's door, and `TestOneSourceIsHeldToItsShare` | By reading, a stall could run into the product's own timeouts | Only the clock and the network. All of `httpapi`'s tests use the network in memory, so it is the scripts and the browser that reach it over TCP |
| The client's five tests of races and of dying operators, and its examples | | They stay on real sockets. The four that ran in parallel with others now run alone, since the simulated take every core |

We broke the code in nine ways to see that the simulated tests still notice. Seven were caught: a mirror that counts one refusal as two, has no ration, never asks twice or takes any statement; a client that forgets a forger's notices; and a gateway with no
timeout for a request, or no limit on a source's connections. `TestABadMirrorIsLeft` passes when bans last no time, and `TestOverloadedServersAreNotPressed` when a server's time to retry is ignored. **Both did on the real clock too.**

Four tests that cannot be simulated were changed after reading, and had not failed:

| Test | The change |
|---|---|
| `TestRealToolsAgainstARealCluster` | Its gateway waits 20 s for a proof in place of 2, and `dig` asks once and waits 40 s, where it asked three times. **It no longer shows that SERVFAIL comes before `dig` gives up.** The script `outage` does, with the defaults of both |
| The script `owner` | It demanded that a claim for `+3s` said that it would wait, which it does not if it takes that long to start. It now demands that the command does not end before its time. The claim for `+1h` still checks those words and that form |
| The browser's tests | Chromium has three minutes to start, in place of 20 s |
| `ExampleClient_LookupAsync` | It has 30 s, as the other examples do, in place of 5 |

## The third core's tests, checked by a second reader

The reader wrote none of them, and compared 5d46f13 with 41e095b, which includes the move to a simulated clock. "Fails" means that the code was broken on purpose and the test then
failed. The other verdicts are by reading. The vectors in `cert` were not judged case by case.

| Change | Verdict | Now |
|---|---|---|
| `TestAHeavyWritersLookupsDoNotWaitBehindItsWrites` waited for two stuck seats in place of four | **It could not fail.** The lookups went to the other two, so it passed with no separate connection for them | All four are stuck again, and it fails |
| The simulator excuses a shard whose newest checkpoint has too few seated signers | The limit is real, and it excuses 3 of seeds 1 to 4,500. But the excuse also **skipped the last checks of safety**, and nothing bounded how often it was used | Those checks run, and pass in those three. More than about one excuse in 1,000 seeds fails the test |
| The simulator runs 2,000 seeds in place of 3,000, and replayed 20 in place of 100 | Fewer, but it hid nothing: seeds 1 to 3,000 passed at f66c1d2. The first 20 include no registry of 13 | 100 are replayed |
| The scenarios of the deleted log files, the ousted liar and the lulled seat | As strict. Each fails without its rule | kept |
| The lanes ask one holder at a time for a copy | As strict, under the new rule. It fails if a holder is asked twice, or while it owes too many | kept |
| `TestSourcesBehindOneMirrorTakeTurnsAtTheDesk` | As strict: the same fifty claims a second and the same limit. It fails if the desk has one queue | kept |
| `FuzzDecode` lets the filler of a Padding be any bytes | That is the format. Nothing else is excused, and it now also examines what decodes | kept |
| `TestOwning`, and the Python tests against a cluster | Stricter. The thieves always steal, and the retries are gone | kept |
| The ceremony, the import, `TestRescue`, and the tests of `httpapi`, `js` and the rest of `client` | As strict or stricter. What they lost was about notices. A write to a minority is now unknown and not refused, since a sealed claim may be sent to anyone | kept |
| The rescue's plans and survivors | As strict. The cases of rounds and proofs gave way to cases of the two kinds of endorsement | kept |
| `ark updates` | New. Its tests fail without the check of the MAC, and without either check of replays | kept |
| `arkcheck` | Stricter, and no limit changed. Its tests fail if it overlooks a retired key or a stolen name | kept |
| Five liars, in `arklab` and `arkcheck`, all equivocate, and in `arklab` they lead | A workload was changed to get a pass, but these runs must *break* the registry, to show that the checks can fail | kept |
| The gang's and the liars' tests; the floods | As strict, with the same limits of memory. `TestFlippedBytes` lets a seat rejoin at once, so it says nothing of the new wait | kept |
| The simulated clock, and the four longer waits | As strict. No demand was dropped but the one noted above, which `outage` still makes | kept |

**These had no successor, though what they tested still exists.** They are back in the third core's terms, and each was seen to fail with the code broken.

- In the simulator: a laggard that misses changes of roster, or is shown a checkpoint of retired keys; a rollback to before a change; two changes of key beside four silent liars; a handover of an old copy;
  races while operators restart in turn; 300 claimants; a liar that fills the registry; and forgeries aimed at a change of roster. Each has one seed, where some had several.
- `TestFloodsLeaveMemoryBounded`, with the same 4 MiB. It now weighs the heap after 50 s of flood and not 5, **and failed at 10 s**: while the log stands still, an operator goes on storing a liar's bundles at
  its lane's rate, until 480 of its own reports are undecided. The heap of three operators, their disks included, then stayed at 139 MB. The reader chose that longer wait, and [another has judged it](#the-last-changes-checked-by-a-third-reader).
- In the parts: the bounds on what a peer can draw by asking, on a batch's entries and on a source's places, and that evidence is passed on.

**Two were still lost, because the third core did less.**

- `TestCheckpointsKeepComingAmongStarvedOperators` failed, and was taken out of the suite. Four liars are silent, and every 0.6 s one honest operator hears nothing for 2 s. It demands two checkpoints in half a minute, and got one. In 8 seeds of 8, no claim
  was certified in the first 15 s, since T doubled only from the fifth leader. After about 25 s a checkpoint came every 5 s. **It is back, unchanged, and [passes](#the-road-and-the-cheaper-change-of-view-checked-by-a-fifth-reader).**
- `TestOneTwoFacedBatchIsEnoughToConvict` tested that operators compare every batch. Pulses now carry only the newest headers, so one two-faced batch among many honest ones may go unnoticed.

## The models of the third core

The 74 Spin cases checked rules of the second core, and went with it. [The new models](../spec/README.md) check the same promises of the new rules, and progress besides.

| Was | Is now |
|---|---|
| `slot`, `runs`: one certificate for a slot, through rounds and restarts | `log`, `rivals`, `chain` and `restarts` |
| `slot WIPE`, `slot ROSTER`, `closing` | `wipe`, `wipe beside a liar` and `oust and coerce`. A handover of one operator's memory to a new key is gone from the protocol |
| `read`, alone and across a wipe or a change of roster | Freshness is judged in every world of a name, and each part of the reader's rule is removed in turn |
| `wipes`: two overlapping wipes, at 7 operators with two liars | `two wipes beside a liar`, **at 4 operators only**. It needed 7 because two of the old recoveries could not overlap at 4 |
| `HEAD_START` | Nothing. Sealing replaced the head start, and the model takes the cipher as perfect |
| 15 states that a search had to reach | No such cases. A removed rule must break a promise, and progress must reach its goal from every state, so a model in which nothing happens fails both |

## A claim's third seat

`TestAClaimGoesToFiveSeatsAtPausesThatDouble…` stated the client's pauses to the millisecond, and [those changed](third-core.md#on-real-machines). It now states the new ones as exactly, and a new test states the old ones for an update.

## Hearing reports at any rate

This mutation stopped being caught when [a review](review-of-the-third-core.md) gave each inbox a second pace, which times the leader: that one alone now keeps a burst of reports from deposing it.
The mutation now takes out both, and the same attack catches it as before. A new mutation takes out the second alone. The first alone, which bounds what a liar's reports cost,
has had a test in `order` since [a third reader](#the-last-changes-checked-by-a-third-reader) judged the change.

## The simulator of the third core

These were changed after a seed had failed. The second reader judged the first, and [a third](#the-last-changes-checked-by-a-third-reader) the rest.

| Change | Why |
|---|---|
| Progress is not demanded of a shard whose newest checkpoint has fewer than five signers still seated. Safety still is | More than four retired keys were outstanding, and could have forged that checkpoint. It ends about one seed in 3,000 |
| The referee counts its tallies again when the liars gain a key | It had missed a block that a newly coerced operator decided, and blamed an honest one for its shares. It now finds more certificates |
| Before it blames an operator for sending shares, the referee counts the commits on that operator's disk | The operator had counted its own durable commit, which no peer had been listening for |
| A client insists only on the first version of a chain that it signs ahead | The later ones may follow a record that has lost, and then rightly have no outcome. This has since been tightened |
| A node may ask once to be woken at a time that has come | It asked in an earlier turn than the Tick. Twice in a row still fails |
| The attack on a wiped operator's return has three liars | With four it was five faults, and nothing is promised. The return took 77 s |

## The last changes, checked by a third reader

The reader wrote none of them, and judged 02e050a. "Fails" means that the code was broken on purpose and the test then failed. The other verdicts are by reading.

| Change | Verdict | Now |
|---|---|---|
| `TestFloodsLeaveMemoryBounded` warms up for 50 s | The short wait was wrong, since it took a limit that was filling for a leak. The test fails without the window on reports, or the limit on shares. But it was **weaker**: any amount could pile up in those 50 s | It also has a ceiling of 144 MiB, where 128 are held. It fails with 112 undecided reports in place of 96 |
| "Hearing reports at any rate" takes out both paces | Right, since either pace stops that attack. But **no test of the pace was left**: without it, `order`'s test of complaints and the three attacks by reports passed | `TestASeatsReportsAreHeardOnlyAtItsRate` fails without it |
| `TestAClaimGoesToFiveSeatsInTurnAndShowsNothing` | As strict. The product's pauses changed for a measured reason, and the test fails if the third seat comes at the old time | kept |
| The Go models in place of Spin's | The 87 small cases end as stated, and the large were not run again. Stricter in having the change of view and progress. **Weaker in size**: nothing is checked at 7 operators, so never with two liars at once. Two worlds in which a rule is removed are shown to hold with it only by `-large` | kept |
| The referee counts again after a coercion, and counts unsent commits | The old referee was wrong: both kinds of vote exist, and the operator may count them. With blocks decided on prepares, each of seeds 1 to 6 fails for showing a claim too soon | kept |
| Clients insist only on the first version of a chain | The old demand was wrong, but the new was **weaker than it need be**, since a later version is owed an outcome once the one before has won. It hid nothing | That is demanded, and seeds 1 to 2,000 pass |
| One wake time that has come is tolerated | As strict. It costs a real operator one more turn, and a node that spins still fails | kept |
| The attack on a wiped operator has three liars | The old test was wrong: four and a wipe are five faults. It demands a return within 10 s | kept |
| Two mutations were dropped | Neither bears on safety. With early endorsements of settled slots allowed, every small world of the model still holds, unless an operator may also endorse what it has not marked. But the code has both rules, and that one had no test | `TestNothingIsEndorsedEarlyOnceItsSlotIsSettled` fails without it, and `TestAnOperatorThatIsLeftOutKeepsUpWhileTheLogMovesOn` without the other |
| `rejoin_checkpoints` defaults to 30, and not 60 | No test's limit changed, and the rule's test fails without the rule. But **it halves a fault and does not cure it**: a crash during a rejoin still waits, and `arkcheck` had come within seconds of its limit of 60. Liars may now end epochs twice as often, and the reader did not measure what that costs | kept; the wait is in the threat model |

The stricter clients gave the seeds new histories, and none of 3,000 then caught "giving up a bundle that the log still counts". Seed 1144 had, by two certificates. A rule that is caught by luck needs a script, so it now has `TestAttackByVouchingLate`, which catches it by a stall.
The other mutations were all caught as before.

The reader also read b1295ff, which deletes frames a checkpoint later, and found it sound. An operator signs each checkpoint that it folds, so a batch is durable between the note of its lock and the deletion of the older note.
After a restart the first checkpoint deletes nothing, so an operator that restarts at every checkpoint does not trim its log until that stops.

## The third reader's own tests, and `arkcheck`'s fixture

A fourth reader, who wrote none of them, judged these at 49cbd4f by breaking the rule that each stands for. Each passed with the code unchanged.

| Change | What was broken | Verdict |
|---|---|---|
| The judge's fixture numbers its batches, where all had number 1 (a1673ca) | With the old fixture and the new check, the true history fails, since its honest operators sign several batches under one number. With the old fixture and no check, only the two new cases fail. Those also fail, one each, without the comparison of batches and of entries | The old fixture was wrong, and the new one is stricter. But **nothing failed** if the judge blamed a liar for its contradiction, or compared batches across epochs |
| `TestASeatsReportsAreHeardOnlyAtItsRate` | It fails with no pace, with twice the rate, and with half of it | Sound. But it sends only large reports, so **no test of `order` failed** without the least time for a report |
| `TestNothingIsEndorsedEarlyOnceItsSlotIsSettled` | It fails without that condition, and is the only test of the core or the simulator that does | Sound, but [the rule is not needed](../spec/README.md#the-rules). If that goes, so should the test |
| The ceiling of 144 MiB in `TestFloodsLeaveMemoryBounded` | With 112 undecided reports it fails, at 146 MiB. Without the limit on shares, or the window on reports, the test of growth still fails first | Stricter. It would miss a limit that was looser by less than a seventh |
| A client that has signed ahead is owed an outcome once the record before has won | The desk was made to hold for ever an update that came too early. Seed 8 then fails. With the clients as they were before, seeds 1 to 300 all pass | Stricter, and it catches a fault that was not caught |
| `TestAttackByVouchingLate` | When an operator gives up a bundle that the log still counts, it fails by a stall, and not by a derailed script | Sound |

The gaps now have tests, each of which was seen to fail with its rule broken. The fixture's liar gives all its batches one number, `TestBatchesAreNumberedAfreshInEachEpoch` reuses a number in a later epoch,
and `TestEmptyReportsAreHeardAtMostTwiceAsOftenAsAnHonestSeatSendsThem` sends reports that hold nothing.

## The road and the cheaper change of view, checked by a fifth reader

The reader wrote none of them, and judged every change to an existing test between 49cbd4f and the commit that brought in the road. "Fails" means that the code was broken on purpose and the test then failed.
The figures are of that commit, on 4 shared vCPUs of an Intel Xeon, model 207.

| Change | Verdict | Now |
|---|---|---|
| The client's pauses before its second seat | The rule changed on purpose. As strict but for the 6 ms that are now random: it fails with the old first pause, and with a later one that is 50 ms short. But **no test was left of the 250 ms**, which still holds for a seat that is not proven | `TestASeatThatIsNotProvenHasAWriteFor250ms` |
| `wantSpread` in place of a fixed order of seats | Right, since a third seat is now dialled at random. It still demands the count, and no seat twice. It fails if four refusals are believed | kept; the single dial has a test |
| Writes take 50 ms in place of 100, in five of the client's tests | Needed, or the earlier hedge would add a seat. They fail if a refusal or a broken connection does not bring in the next seat at once, or if a claim is not sealed again. The test that a bad record is not held against seats **does not fail** if it is, since all of the client's seats have then refused | `TestSeatsThatRefuseABadRecordKeepTheirPlaces` |
| A backup waits for this seat's receipt, and not for the log | The rule changed on purpose, and the test fails with no wait, an endless one, or one by the clock. But a repair still follows the old rule, and **no test of the desk failed** if that never waited, or waited for ever | `TestARepairWaitsForTheLogAndNotForTheClock` |
| The mutation "no backup for a peer's bundle" was moved to the new rule | **It was no longer caught.** The attack fakes nine good bits, and so meets the old rule | The old mutation is back, and is caught |
| The mutation "relying on a lane that is in debt" | **It was no longer caught, and its attack could not fail**, since the costly bundle had become too large to be taken at all | The attack now also uses the largest bundle that is taken, in the narrowest lane, with the same limit of 2 s. Without the rule the claim takes 5.6 s |
| The mutation "taking a bundle of any cost" | As strict. Nothing tested where the new bound lies | `TestABundleMayBeOverfullByOneWrite` |
| `limits.Check` let `LaneQueue` be as short as `Room` | **A rule of the product was halved to suit a test.** The defaults meet the old rule. Only the simulator's tightened setting did not, because `Room` had grown | The old rule is back, with a test. That setting keeps the 500 ms of `Room` that it had |
| `TestAttackByDeletingTheNewestFilesOfALog` keeps the fold from resting | Right. It fails without its rule | kept |
| The client's tests of certified mirrors take relays from the roster | As strict. One fails if a seat's mirror can pass for another's | kept |
| The relay's tests threw its greeting away | Weaker than it need be, since anything else sent at the start went with it | They demand exactly the greeting |
| `ceremony.txtar` and `founding.txtar`, by reading | `--quick` is the old check, and `--relay` is gone. Neither the old script nor the new shows that the claim went through the relay, since a client falls back on the operator. The client's tests do | kept |
| The fourth reader's tests (689545a) | Sound. They fail if a liar is blamed, if batches are compared across epochs, and with no least time for a report | kept |
| The rest, by reading | New cases, new names, or the new default rate. None drops a demand | kept |

`TestCheckpointsKeepComingAmongStarvedOperators` fails, with one checkpoint, without the rule that a slow entry into a view doubles the patience. With it, seeds 1 to 20 all pass, **but narrowly**:
they make 2 to 5 checkpoints where 2 are demanded, and the first claim is certified after 9.6 to 13.8 s.

Each new mechanism was then taken out in turn. Where its own package's tests all passed, it now has a test that was seen to fail:

- in the desk: the square in a source's share, the bound on being overtaken, the order of repairs, and the pause behind a bundle that is slow to be stored;
- in the lanes: that copies take part of the road, that an idle lane saves nothing up, and when a bundle is prompt;
- in the log and the fold: small blocks, the counts in a pulse, the pause before relaying to a new leader, a proposal that overtakes its view, and drawing a backlog over several turns;
- in the client: the spreading of a crowd, the credit for asking twice, hedging what a later write has overtaken, separate room for claims and updates, and a resting seat's share.

The new channels, the loop's time for events, the lookups of a seat with relays, the half of the cores that modest jobs share, and the size and gathering of a mirror's questions have such tests too.
All 76 of the simulator's mutations are caught, and seeds 1 to 2,000 pass. The two that were not caught had gone unnoticed because, without `-mutate`, a mutation is only checked to fit the code.

### A mirror's memory under slow readers

`TestSlowReaders/mirror` failed once on a busy machine, at 214 MiB where 205 are allowed. The test is unchanged. That failure was not seen again, but heap profiles showed records piling up in two places that `maxReadAhead` did not bound.
A question that read the ledger again for a newer checkpoint took no turn to do so, and one that read it late gave its turn up before it had answered. And a lookup of a name that was being written kept its record until
the write was decided, which for `maxNames` large records is 270 MB.

A question now keeps its turn until its answers are sent. Beyond twice `maxReadAhead`, it refuses the waiting lookups of sources that ask for much, and `TestRecordsThatWaitForAWriteAreBounded` fails without that.
With the heap weighed throughout the flood, in eight runs of each side by side on busy cores, the peaks were 66 to 98 MiB and once 183 before, and 72 to 99 after. One outlier in eight is weak evidence that this was the only cause.

## After the review of the road, checked by a sixth reader

The reader wrote none of them, and judged the changes between be6ddb1 and e571a5e that had no verdict, by breaking the rule that each stands for. The commits of [the review](review-of-the-road.md) added tests, and changed none that existed.

| Change | What was broken | Verdict |
|---|---|---|
| `TestAttackByPuttingALaneInDebt` has two subtests | If a desk relies on a lane in debt, only the new one fails, at 5.6 s. If bundles of any cost are taken, neither does. With both rules broken both fail, the old one at 9.4 s | As strict as before. The old subtest now guards only the two rules together. The bound alone is guarded by `TestABundleMayBeOverfullByOneWrite` and `TestAttackByAHugeBundle`, which both fail without it |
| The simulator's tightened setting has a `Room` of 500 ms | With the default of 600 ms its operators refuse to start. With `limits.Check` loosened again, `TestALanesQueueMustHoldADesksRoomTwice` fails, while seeds 1 to 300 pass at 600 ms | Right. It is the value that the setting had until be6ddb1, and the most that the rule allows. It hides no failure in those seeds |
| `TestABacklogEarnsNoCreditForAskingTwice` switches off the hedge that needs no credit | It allows 3,750 names, and 3,680 are asked. It fails if credit grows with the backlog (6,360), if hedges add no debt (41,040), and if that hedge has no ration (19,250) | Sound for the rule in its name. But with that hedge left on, **the real client asks 3,930, which is over the limit**, so the test does not bound the client as it is. And **no test of the client fails if the hedge is never noted** in `lastResort`, which lifts its ration |
| The review's seven tests | Each fails with its cure taken out: 10 lookups refused; 27.5 s; 53 s; 16 MB; 5 lookups refused; 1.55 s; 18 s | Sound. But the seventh cure has two halves, and **no test of the client fails if a probe can be put off again** |
| cf7056a: `seenBegin` in place of `changes > 0` | The old condition was put back | **It has no test.** The simulator's scripted attacks and the tests of `order` pass. Those attacks also pass without `Inherit`, from 0846c2a, which [has done harm](fault-check-of-the-road.md) |
| e571a5e: what holds up an epoch is repaired at once | The new case was taken out | **It has no test.** The desk's tests and the attacks on an epoch's end all pass |

The reader also read 21b84be for deadlock, and found none. A question takes one turn at a time, and holds no lock while it waits for it. With the turn it reads the ledger, takes short locks, and queues answers, and `Send` closes a full connection and never waits for one.
`TestRecordsThatWaitForAWriteAreBounded` fails without `lighten`. Two things are left. The wait for a turn does not watch the question's life or its context, so a stuck disk holds questions beyond their 3 s.
And `lighten` runs only when a question reads the ledger again, so one that read ahead is not lightened before the next checkpoint.

## After the fault check of the road, checked by a seventh reader

The reader wrote none of the code, and judged 32babde and 563dfd3 by breaking the rule that each change stands for.

| Change | What was broken | Verdict |
|---|---|---|
| A read on a cut `link` honours its deadline | With the old link its test hangs, and it fails if the held bytes are dropped. `TestACutStallsBothWaysUntilHealed` hangs if reads or writes cross a cut. In a further trial, six reads of different sizes timed out during a cut with no bytes and no end of file, and all 5,000 bytes came in order after it | As strict as before. Two things still differ from a socket: a deadline that is set while a read already waits is ignored, and a write waits out the cut whatever its deadline |
| The stand-in for that link, which the fault check had used | The same trial | Nothing crossed its cuts either, but it lost the bytes of a read that timed out. The repository's link is the more faithful |
| `TestFourDeadLeadersAfterSomeHiccups` | With `Inherit` put back, five of its six cases fail, at 10.9 to 40.4 s. As the code is, they take 2.1 to 3.5 s | Sound, and stricter than the fault check's copy: 10 s in place of 60. It does not bound a patience that has built up within one epoch |
| `TestANewReaderGetsPastMirrorsThatAnswerNothing` | It fails if the reader never seeks the operators, and if it seeks them through their relays. It passed 20 times of 20 | Sound for mirrors that stay connected. **It covers neither mirrors that hang up or never shake hands, nor operators that clients cannot reach**, and [the client fails with both](fault-check-of-the-road.md#the-check-again-after-the-cures) |
| `TestALateLeaveDoublesThePatienceOnlyInAViewThatWasSeenToBegin` | It fails if `seenBegin` is ignored, and if it is never set | Sound. It passes with the older `changes > 0`, which by reading means the same now that nothing is inherited |
| `dial` in the tests of `wan` calls `dialAcross` | If dialling takes no time, all four older tests that use it fail. If bytes are not delayed, `TestEachDirectionIsDelayed` fails | As strict as before: the matrix and the bound are the same |

## After the reader's second cure, checked by an eighth reader

The reader wrote none of the code, and judged cd5c091 by breaking the rule that each change stands for.

| Change | What was broken | Verdict |
|---|---|---|
| `TestANewReaderGetsPastMirrorsThatAnswerNothing` has six cases | If the reader never turns to the operators, five fail. If it seeks them through their relays, "relays silent" and "relays hanging up" fail. The old test fails in both ways too. With the first cure put back, three of the new cases fail. Each was run three times, with the same result | Stricter than before. "Relays silent" is the old test, with the same cluster and deadline. "Relays never shaking hands" passes without either rule, so it does not test this cure |
| `TestAReaderThatTriedTheOperatorsCanStillWriteThroughRelays` | It fails with the first cure put back, if the direct dial has no limit of a second, and if `passOverRelay` does not go from that dial to the relay | Sound. It does not assert that the reader tried the operators, and passes if it never does. It also passes if a failed direct attempt moves the seat's route on |
| `TestAnEpochBeginsWithThePlainPatience` | Nothing, since only its name changed. It was `TestFourDeadLeadersAfterSomeHiccups` | As strict as before. Its cases take 2.1 to 3.5 s |

The client's tests of readers, bad mirrors and failed relays all pass if `bypassAfter` is 0.5 s, if an answer does not restart its clock, and if a first lookup does not. So **none of them keeps readers from turning to the operators too soon**. The client's other tests were not run with those changes.
They also cover neither a busy reader from whom mirrors withhold one name, nor a reader whose deadline is under 2.5 s, and [the client fails with both](fault-check-of-the-road.md#the-last-check).

## The trial cures of the last review, checked by a ninth reader

The reader wrote none of them, and judged every line that d98578b..81f657b removed or changed in an existing test of `internal/core` or the simulator. No test of `internal/core` lost a line.
Nearly all the changes come from one rule: an operator that restarts now waits for the next epoch, so a test that restarts it no longer reaches the code that reads its log back. All 91 mutations were run at 81f657b.

| Change | What was broken | Verdict |
|---|---|---|
| `TestAttackByRollingADiskBackTwice`, `…ByRollingBackWhatOnePeerHasHeard` and `…ByRestartingWithManyReports` each keep the old script, and gain a case in which the operator is needed | Their four mutations were run against each case alone. **The old scripts catch none of them**, and the new cases catch all four | As strict as before, but only through the new cases. The old ones now show only that the operator comes back |
| Four mutations moved from the seeds to scripts: resuming from before the frames that are kept, keeping an endorsement or a winner from readers, and recaps that take all the help | The edits are the same, and each script fails with its edit and passes without | As strict for those edits. **The seeds reach less than they did**, since few restarts now go on in the same epoch. So the referee now [examines each disk and statement](simulator.md#decisions) |
| "Taking an empty disk for a new one" was not changed | It still counted as caught, but **only because its edit made `start` panic** | Weaker. It has an edit that compiles and runs, and a panic no longer counts as a catch |
| The referee judges reads under a roster from which a key has been retired | By reading: it skips fewer reads, and judges the rest as before | Stricter |
| An old disk that nobody can notice must give no statement | By reading: one more violation, ahead of the old excuse | Stricter |
| Fifteen new mutations, and a constant in place of a file's name | Each is caught | Stricter |

## The fixes of the last review, checked by a tenth reader

The reader wrote none of them, and read every line that was removed or changed in a test, a workload or a judge since d98578b, and in the trial cures' own tests since 81f657b. No workload, and no seed that a test names, was changed.
A verdict is by reading unless it says what was run.

### Weaker, and made strict again

| Change | What was lost | What now holds |
|---|---|---|
| `demandTidiness` allowed 60 s for each checkpoint, after seed 1454 failed in a new setting with four times the `TallyLife` | **The limit of 90 s for all of it**, in every setting | The 90 s are back, beside the count of checkpoints. Only that setting has longer, in proportion to its checkpoints. Seeds 1 to 2,000 pass |
| `TestPage` delivers both faces of a batch to one operator | That operators pass headers on. The old demand [was wrong](bugs/test-page-by-chance.md), but it did show that | `TestAttackByTwoBatchesUnderOneNumber`, which was seen to fail if pulses carry no third seat's header |
| The wide check gave a new client 60 s for its first lookup at the end | The limit of 15 s | A run fails at 15 s again, unless it is `--unhurried` |

### Changed with a rule

| Change | Verdict |
|---|---|
| Vectors: evidence by a retired key is `retired`, and a rival rescue is `forked` | Both are refused, where the first was accepted. [`framed`](bugs/framed.md) has the cost |
| A new client's claim leaves after two connections and a lookup. In an outage the claim that must end "unknown" is an older client's | The window of 6 ms and the counts are the same. **The claim really is later**, which is [the fix's cost](bugs/sealed-for-an-old-roster.md). The new client's case has a test of its own |
| The client's and the page's tests overlook the lookup that proves a roster | They overlook only the hash of zeros, or 24 hexadecimal digits. A lookup of the claimed name fails them as before |
| The desk stops behind claims that are late to be finished, and not behind a bundle that is late to be stored | Stricter where it matters: nine receipts, which liars can give, no longer satisfy it. It allows the narrowest window where it allowed one bundle |
| A seat may rejoin three times at once | The new test pins each of six requests to its checkpoint. The test at rest has six wipes for two, each with the same 10 s |
| A relay fines two forged claims, and not a lone one | Needed for [gateways](bugs/gateway-forgeries.md). Both sides of the line are tested |
| A repair sets aside the damaged page, and not the whole tail | It must hold the flipped byte, and the file must still be restored exactly. A copy that does not fit is tested through `GiveUp`, which still makes large ones |
| An operator with other Unicode tables stays live; the slip in a draft is `99.0.0`; `founding.txtar` asks for the highest lawful rates | The old values are now refused earlier, which `roster/slips_test.go` demands. The other assertions are the same |
| The script `unready` demands 503 of `/freshz`, and no longer of `/readyz` | The same demand of [another probe](bugs/blind-mirror.md), and a new one of `/readyz` |
| A shard that changes have outrun; a relay that makes way; `mirror-rescue.txtar` | The first state can no longer be reached, which its successor demands. The second mechanism is gone, and its case is put to the panel. The third now demands a refusal where it took a warning |
| `arkcheck` refuses a certificate from before a rescue only if the client knew of the rescue. It forgives what a rescue has listed | That is the protocol's rule. The old judge could pass no run with a rescue, and judges all others as before |
| The wide check's `five-old-disks` demands that the registry waits. `mirrors-old-alone` allows an old answer over HTTP that gives its true age | The first is stricter for a plain restore. **It no longer tries five rollbacks that no machine can see**, which [no protocol survives](../docs/security.md#a-restored-machine). The second was in no plan before |

### As strict, or stricter

| Change | Verdict |
|---|---|
| The simulator: 60 s for progress in place of 90, no excuse for a stranded shard, and reads judged whatever keys have retired | Stricter |
| A run with an old disk that nobody can notice goes on, with that operator as a liar | Stricter. All such runs used to end, uncounted. Now only a fifth fault ends one, and their number is bounded |
| The referee passes over an operator that has lost every copy of the rosters and is being deceived | Only in the new runs in which retired keys forge, and that operator counts among the four |
| The storm has new faults and settings, so each seed has another history. Tidiness is demanded in 21% of runs, for 20% | Harsher. Its new setting with quick checkpoints was given `Kept` 8 **after a seed made no progress with 2**. That kept a quarter of a second of the log, an eighth of what production does, and nobody can configure it |
| Scripts that had stopped failing without their rules were sharpened, and mutations followed the code | Each keeps its limits and its verdict. Mutations were dropped only with their mechanisms |
| Scripted pulses show a checkpoint. Vectors and forgers sign in a rescue's epoch after one | Needed by two new rules, under which the old messages would have been ignored. No verdict of a vector changed, and `arkcheck` accepts less |
| The lab has `--link` and `--floods` | Neither changes a run that does not give it, and no old workload does. The [small siege](bugs/siege.md) is a new test, whose link was widened after a narrower one had failed. It failed until [later cures](bugs/siege.md#after-the-cures) |
| Two mutations have other judges: a window that never narrows, and retiring only on the peers' word | Their edits are the same, and so are the old judges, which later fixes had let pass with them. The script of a forged epoch above a rescue was split for a second test, and keeps its demand |
| The attack that baits an operator out of every epoch has a second case, and other timing | Harsher, since it now also holds back honest snapshots. Its demand is the same |
| The wide check was split into files, and its plans gained episodes | Every old episode, rate and limit is there, but for those above. The `short` plan is new, and only it is unhurried |
| Five tests of the commands share one harness. The audit's follower starts on a forged ledger | The same demands, and more: three more commands, and an error is no longer accepted in place of recovery |
| Liars are named in `inproc.Options`; `Forged` is gone; versions, fields and stand-in rosters follow the code; `hearsay` vectors and lines that only store state are excused from mutation | No demand changed. The referee still objects to a valid record that is called forged |

### After that reading

Two mutations were no longer caught by their scripts after the last changes to the core. No test lost a demand. "Counting pulses from before its doubt" is now judged by
`TestAnOperatorThatIsCutOffMakesWayForAnotherProcessWithItsKey`, and "ending an epoch before all have entered it" by the new `TestAnEpochWaitsAWhileForAPeerThatHasYetToEnterIt`.
That one shows that the rule is kept. No script now shows that an attack wins without it, so the rule may have become needless.

An eleventh reader, who wrote neither change, ran each mutation against its old judge and its new one. Both new judges pass on the code and fail with their mutation, for the reason that they state. Both old judges pass either way, and have lost no line.

| Mutation | Verdict |
|---|---|
| Counting pulses from before its doubt | **It was weaker by half.** The rule has two occasions: becoming unproven, and hearing of a change of roster. The old script was about retired keys, and the new judge has only the first. With the second taken out, that judge and every test with `Retired`, `Deceived` or `Forged` in its name passed. `TestAnOperatorThatHearsOfAChangeOfRosterAsksItsPeersAgain` and a mutation of its own now cover it, so the two together are stricter |
| Ending an epoch before all have entered it | As strict for the code: the new judge bounds the wait both ways, and the old attack still has its 4 s. But it is no evidence that the rule is needed. Without the rule that attack also failed at each of ten latencies from 40 to 220 ms. The rule bears only on progress |

Two tests that the tenth reader describes have new names: `TestASeatRejoinsTwiceAtRest` is now `TestASeatRejoinsAgainAndAgainAtRest`, and `TestNoClaimsFollowABundleThatNineAreSlowToStore` is `TestNoClaimsFollowABundleThatTheRegistryIsSlowToFinish`. No other test of d98578b has lost its name.

`TestABacklogOfUpdatesDrainsAsFastAsTheRoadAllows` was for a while left out under the race detector, whose runtime had crashed. It was not [the cause](bugs/race-detector-crash.md), and it runs there again, unchanged.

## The changes since d46e4e7, checked by a twelfth reader

The reader wrote none of them, and read every line that was removed or changed in a test, a judge or the vectors from d46e4e7 to 093e92c, also in the files that were added in between. No workload, and no seed that a test names, was changed.
A verdict is by reading unless it says what was run.

### Weaker

| Change | What was lost |
|---|---|
| `TestAnOperatorThatWasDeceivedAboveARescueGivesUpItsLedger` is no longer expected to fail, and its rescue restarts where this release would | **The case of a rescue that protocol version 2 planned.** The old script was run at 093e92c, and still fails: the operator keeps its forged ledger. [Its page](bugs/deceived-above-a-rescue.md) admits that, but no test showed it any longer. For this release's rescues the test is stricter: it has three forgeries in place of one, allows 1 s in place of 5, and also demands that the signatures are void and that the operator returns |
| The mutation "trimming a mark that a resumption has brought back" has a second edit, since a mark that is merely good is now stored again | **Any test of the first edit**, which is the rule in `Signer.Reread`. With that alone, the attack and the signer's tests were run, and pass. **Since 57f6d50 the two edits together were not caught either**, as runs of that commit and of its parent showed |

### Changed with a rule

| Change | Verdict |
|---|---|
| Vectors: evidence lapses at four retired keys, and no longer at five | Both sides of the new line are tested, under a roster and under the one after it. More evidence is refused, which serves P30 and costs P70. No other old vector changed |
| `arkcheck` accepts a header that is signed for its roster's scope, as well as one that is signed for the registry's id | It accepts just what the protocol now does, with code of its own. Like the real verifier, it would not notice an operator that went on signing for the id. The simulator's referee looks for that, in forged epochs |
| Three more lines of the verifier are excused from mutation | No verdict depends on them. `LastRestart` is not used to verify, and the other two only choose the slower path, on which each signature is checked by itself |
| The mutations "taking the same bait again and again" and "keeping a narrow desk for the mob" have other edits | Each takes out the mechanism that replaced the old one, and has its old judge. Both were run, and are caught |
| The mutations "forgetting good marks in a restart" and "trimming the frames that hold votes" follow the text of the code | They break it as before. Both were run, and the seeds catch them |
| The race detector runs through `.ci/race`, which changes two lines of the runtime's timers | Every package and flag is as before, with one package and one test more. Timers of a simulated clock that are due at once are treated as real ones are |

### As strict, or stricter

| Change | Verdict |
|---|---|
| The tests of `feigned-promptness`, `siege` and `page-in-another-place` are no longer expected to fail | Stricter. Their scripts, seats, rates and limits are the same. `feign` has a further argument, which the old cases leave empty |
| `TestAnOperatorThatCannotReadItsLedgerSignsNothingMore` has a claimant | Stricter. Its old mutation and its new one were both run, and each is caught for its own reason |
| `TestAttackByAForgedEpochUnderAChangeThatARescueGaveUp` shares a helper | The same numbers, steps and demand |
| A rush can have spoilt shares, and liars that are not silent. The test of liars who mark nothing good became `scorn` | The old rushes spoil nothing and draw no further random number. That test keeps its times and its demand |
| A mutation can edit several files | Each text must still occur exactly once |
| The referee judges what is signed in a forged epoch | Stricter: one more violation, and no new excuse |
| In the tests of the commands, a connection settles whether its writes are lost | As strict. The same writes are lost, and one that a server reads late no longer gets through. No assertion changed |
| The wide check gives a step 4.8 s behind one bad leader and 10.2 s behind four, in place of 15 s | Stricter |
| A bad change of roster must be absent from a lookup, and not merely draw an error. `damage` demands a file that was not set aside before | Stricter |
| The wide check's judge holds each transfer against those before it, and each history against the final one | Stricter. Transfers were recorded as stale, so they lose no demand. A falsified fresh answer is still a lookup, and a history has a falsification of its own |
| `mirrors-old` also asks each mirror by itself, `calm` demands writes and RDAP, and the load reads histories | Stricter. `short` reads none, and so is as it was |
| `sleepers`, the thief's dialer and `fillLedger` take arguments. `rot-everywhere` finds a mirror's ledger | The old callers give the old values. For a mirror, that episode had looked in a directory that holds no ledger |
| `arkcheck` refuses a change of roster that has later versions. The models' check of rules covers two more models. A client's test has one more kind of lying seat | Stricter |

### Two earlier changes that had no verdict

| Change | Verdict |
|---|---|
| The mutation "staying retired with its seat given back" has a second edit | As strict for the code, but only half of it by a mutation. The second edit has a mutation of its own. The first was run alone, and `TestAttackByAForgedLossOfASeat` fails with it |
| A simulated operator that is leaving also looks at its shard | It follows the server, as part of the fix that has it retire. No demand changed |

## Changed since then

`TestAnAnswerThatDoesNotFitIsPaidFor` allowed its answer to be made one to five times for forged queries over UDP. It now allows that [never](bugs/shared-dns-budget.md). Over TCP it is unchanged.

`TestARosterIsRememberedWhileTheCommandStillRuns` allowed five seconds. As `TestARosterIsRememberedBeforeTheCommandActsOnIt` it allows [none](bugs/killed-gateway-forgets-roster.md). Three excuses from mutation went with the lines that they were for, and one came, for the call that stores the changes.

`TestInventedHashesDoNotKeepAClaimedNameFromBeingRead` has its old case, and one with [a mob](bugs/invented-prefixes.md). `TestASharedPrefixHoldsUpOnlyTheNameThatSharesIt` had each operator asked once at most for a certificate that does not exist, and now has none asked.
`TestEveryFieldTravels` lets a Statement end before its new last field, as it does an Answer.

### After the testers

| Change | Why |
|---|---|
| In `TestAnUpdateIsAppliedOnce`, the tool's clock is 2 s ahead, and not 4 minutes | An update that far ahead is [now refused](bugs/updates-lost-disk.md). The 4 minutes were there so that only the file could stop the replay. `TestAnUpdateIsRefusedAfterARestartThoughTheClockHasBeenSetBack` now demands that, and the two updates that must pass afterwards |
| `TestAnOperatorThatWasDeceivedAboveARescueGivesUpItsLedger` has its old script back, as a fourth case | That case [is fixed](bugs/deceived-above-a-rescue.md). Every case now also demands that a batch signed in the forged epoch does not verify |
| The mutation "trimming a mark that a resumption has brought back" has a third edit | A leap now trims too, which also stops that attack. `TestFramesThatAreReadAgainAreGivenUpNoLonger` fails with the first edit alone |
| Two cases of `TestNsupdate` expect the comment "; spare" on a line that is written again | They had demanded [its loss](bugs/comment-lost-with-a-ttl.md) |
| The tests of `internal/gateway/primary` leave out the TXT record at the apex when they compare zones, as they do the SOA. One write's increment may have 6 other records, where it was 10 with its four SOA records | That record is [the edition's tag](bugs/serial-reused.md), and differs each time |

### The twelfth reader on those

The same reader went through every line that was removed or changed from 093e92c to adc6d2e. Many are only comments on switches, or follow the renaming of `wal.SegmentName`. No workload and no seed was changed.

| Change | Verdict |
|---|---|
| `TestAnUpdateIsAppliedOnce`, with 2 s in place of 4 minutes | **Slightly weaker.** The new test keeps every demand on the guard, but opens it directly. A server that gave its guard an empty directory, in place of its own, was run against the four tests of replays, and passed |
| The fourth case of `TestAnOperatorThatWasDeceivedAboveARescueGivesUpItsLedger` | It has the old script's numbers, and was run and passes. With it the test is stricter than it ever was |
| The third edit of the mutation of the revived mark, and the signer's new test | As strict as at d46e4e7, through the new test, which was run with the first edit alone and fails. The mutation itself now shows only that one of three rules is needed |
| `TestAnAnswerThatDoesNotFitIsPaidFor` over UDP; `TestASharedPrefixHoldsUpOnlyTheNameThatSharesIt` | Stricter in their limits. Each has lost its control that the count can be more than 0, which the new rule forbids. The first still has it over TCP, and the second still demands the true name's answer |
| `TestARosterIsRememberedBeforeTheCommandActsOnIt` | Stricter. The change is handed to the command's verifier, where the command used to save it, and must be on disk when that call returns |
| The excuses from mutation in `cert` | Fewer. The new one is for the error of a store that fails, which `TestAChangeTakesEffectOnlyOnceItIsStored` demands |
| The primary's tests leave out the tag | As strict. No owner has a record at the apex, and six other records are the old ten without their four SOA records |
| `TestEveryFieldTravels` | As strict for every old field. A Statement that ends just before its new field is lawful, as an Answer is |
| `TestNsupdate` keeps a comment; the test of invented hashes has a mob too; one more spelling is refused, in Go and in JavaScript | Stricter |
| A rush can have seats that claimants avoid; `newLoneUser`; `remember` takes the changes | The old callers do as they did |
| The mutation "resting while a seat may not rejoin" has a second edit | [A new rule](bugs/shortened-wait.md) also stops its script. Each of the two edits now has a mutation and a test of its own as well |
| `TestAnUpdateIsRefusedAfterARestartThoughTheClockHasBeenSetBack` takes its second guard from a server | The checker of the promises found that no test still showed the server to use its directory, and proposed this |

### After the sixth attack on safety

| Change | Why |
|---|---|
| `TestEveryFieldTravels` no longer lets a Statement end early | [That field is always there now](bugs/statement-hid-new-fields.md), so the test is as it was |
| The vectors for the scope sign for the new one | [It has changed](bugs/lone-rival.md). Each keeps its verdict, and there are two more |
| One more mutant of `weigh` is excused from the vectors | It concerns operators, and the vectors are for readers. `TestAnOperatorKeepsItsLoneChange` has it |
| `arkcheck`'s own verifier passes over one new vector | It is never shown a change twice, as with the vectors of a rescue that is known |
| `TestASharedPrefixHoldsUpOnlyTheNameThatSharesIt` has its old bounds back, in a second case whose operators name the twin | A tester of the fixes found that no test still showed a certificate that does not come to be asked for only once |
| `TestAPausedCommandErasesNothingThatAnotherHasHeardOfTheRoster` counts the files under their new names | [They have no directory of their own](bugs/home-roster-goes-back.md) |
| The mutation that leaves no room for the next block's shares leaves none for those of any block that is due | [The rule is wider now](bugs/one-block-for-each-recap.md). The same attack must catch it |

### The twelfth reader, from adc6d2e to 5719c64

No workload and no seed was changed, and nothing is weaker.

| Change | Verdict |
|---|---|
| The test of a clock that has been set back takes its guard from a server | As strict as the old test again. It was run with a server that ignores its directory, and fails. This reader proposed the change, though another made it |
| The mutation "resting while a seat may not rejoin" has a second edit | Stricter, with the two that each have one of its edits. All three were run, and are caught |
| The scope in the vectors, and in `arkcheck`'s verifier | Both follow the protocol. Five vectors have other bytes and the same verdicts. `arkcheck` no longer accepts the earlier scope |
| One more excuse for `weigh`, and one vector that `arkcheck` passes over | Both concern only the new rule. No old vector is passed over |
| `TestEveryFieldTravels` | Stricter: it is as it was at d46e4e7 |
| The two tests of an earlier build's directory use the file of evidence, and not that of rosters | As strict: the same demands, of the file whose version now differs. That of rosters has one version again |

This reader's earlier verdict on `TestASharedPrefixHoldsUpOnlyTheNameThatSharesIt` missed that the test no longer showed a certificate to be asked for only once. Its second case, of d60c90d, has the old bounds and the old control, so by reading the two cases together are stricter than the old test.

### The thirteenth reader, from 5719c64 to c8345fa

Another reader, who wrote none of the code, went through every line of a test that was removed or changed. These verdicts come from reading. No workload, seed or limit was changed, and every test that 5719c64 had is at least as strict as it was.

| Change | Verdict |
|---|---|
| The second case of `TestASharedPrefixHoldsUpOnlyTheNameThatSharesIt` | Stricter. The first case still allows no request for the certificate, and the second demands at least one, and no more than there are operators |
| `TestAPausedCommandErasesNothingThatAnotherHasHeardOfTheRoster` looks for `heard-*` | As strict. The pattern follows the files' new names, and must still match exactly one, so a wrong pattern would fail |
| The mutation "no room for the shares of blocks that are due" | As strict. It leaves the same code as the old one did, in which only a peer's room counts, and the same attack must catch it. It does not show that the wider rule is needed. `TestTheSharesOfEveryBlockThatIsDueHaveRoom` does |
| `TestAttackByEndingAnEpochAgainForOneWhoSignedItsTrueEnd` shows the second end before the restart too | Stricter. The stage after the restart has its old script and its old demand. Its assumption is now that the operator holds version 1 or a later one, where it was exactly 1, but the script makes no later one. Each stage has a new mutation |
| `TestAClaimFromANewHomeOfANameThatIsStillOnesOwnSaysSo` came with 8b3d5b8, and was removed in 52165f2 | Rightly removed: it demanded a message that [could be false](bugs/slow-claim.md), and the code is back as it was. **But no test took its place.** The code that told a saved claim that nothing had changed passed the tests of its time, and could return unnoticed |
| `TestADeceivedOperatorOutlivesALaterCheckpointWithFewerPages`, of 8b07759, became `TestADeceivedOperatorIgnoresALaterCheckpointThatItsLedgerExcludes` | Stricter. It had assumed that the operator begins the leap, and [now forbids that](bugs/shorter-checkpoint.md). It still demands that the operator survives and returns, and has a second case |
| That test shares its first steps with the new test of [repeated-leaps](bugs/repeated-leaps.md) | As strict. Its cases, assumptions and demands are the same, and only the name on the added page differs |

### The fourteenth reader, of 20c268c

A reader who wrote none of the code read this commit's change of `TestASlowClaimIsNeitherMadeTwiceNorCalledLost`, and ran it. It is as strict as it was, and has one more case.

| Change | Verdict |
|---|---|
| The case "transferred" demands exit code 7 of the first run, and not 3 | As strict. It still demands one exact code, and the old one [broke P67](bugs/saved-claim-called-lost.md). The staging and the other demands are the same. It fails without the fix |
| The case "released" | Unchanged. It still demands 3, which breaks P67. The new `TestASlowClaimOfANameThatIsThenReleasedDoesNotExitAsLost` demands 7 and is expected to fail, so a cure must change this case |
| The new case "edited" | Stricter, and it fails without the fix. It is also the test that 52165f2 lacked: with the condition that 52165f2 removed put back, this case alone fails, on exit code 5 |

### The fifteenth reader, from 29e3698 to 425f73b

A reader who wrote none of the code went through every line of a test, of the simulator, of a mutation or of an excuse that was removed or changed, and glanced at the new tests. The authors' own lists are folded in here. They had left out the changes in `cert`, `custody`, `ledger` and `signer`, and most of those in the simulator.
A verdict comes from reading unless it says that something was run. No seed and no limit was changed. One test had become weaker, and is strict again.

| Change | Verdict |
|---|---|
| `TestAttackByFramingLaggardsWithOneRetiredKey` waits for the forged epoch in another way, and its mutation went with [the rule that was replaced](bugs/framed-laggards.md) | **Weaker, and mended.** It was run without the new rule, and passed. It also passed when the laggards then gave up their memory, as they had in the bug. It now demands that the victim signs nothing in the forged epoch, and has a mutation again, which was run and is caught. The reader made this change, and nobody else has checked it |
| `TestTheLatestEpochThatWasForgottenOutlivesRestartsAndEarlierEpochs` is removed | Rightly: the field that it tested is gone |
| `TestAttackWithAKeyThatIsSeatedAgain` also cuts the absent operators off from each other | As strict. Its mutation was run, and a reader takes an old version for fresh |
| `TestAttackByFramingAnOperatorWithItsOwnVote` gives its victim the pulses that [it now waits for](bugs/misled-laggards.md) | As strict. The attacker is given more than it had. It was run with [the fix](bugs/framed-with-its-own-vote.md) undone, and fails |
| The mutations "taking the same bait again and again" and "waiting for peers that have all been replaced" have other edits | As strict. They follow the code and keep their judges. Both were run, and are caught |
| The mutation "taking claims that are ruled out for progress" is judged by the new `TestRushAfterASlowSpellBesideLiarsWhoMarkNothingGoodAndALargeMob` | As strict. It was run, and is caught. Its author found that the old judge, which is unchanged, recovers even with the mutation since [that fix](bugs/favoured-mob.md) |
| `TestAnOperatorKeepsItsLoneChange` became `TestAnOperatorEndsWithTheLoneChangeThatAccountsForTheOther` | It demands the opposite, since the old demand was [a bug](bugs/misled-laggards.md). It is as exact, tries both orders, and one excuse for `weigh` has gone |
| Eight tests are no longer expected to fail: one of a slow claim, two of [the siege](bugs/siege.md#two-later-cures), two of misled laggards, one of repeated leaps, one of a favoured mob, and the one in the next row | Stricter. The first seven keep their staging and their demands. `TestASlowClaimDoesNotUndoARelease` also demands that the call succeeds as version 1 |
| `TestASlowClaimOfANameThatIsThenReleasedDoesNotExitAsLost` is merged into `TestASlowClaimIsNeitherMadeTwiceNorCalledLost`, which demands exit code 0 where it demanded 3 or 7 | Stricter. The command [now knows its own record](bugs/slow-claim.md), so the staging saves that record, and no longer an identical one. A repeated run is tried too. The demand for 7 is kept for a key in an agent, and `TestANewHomeTakesAReleasedNameBackWithTheIdenticalClaim` has the identical claim |
| `TestARepeatedClaimDoesNotUndoAReleaseFromAnotherMachine` demands 0, and not 3 | Stricter. The 3 denied a record that was saved, and the test now also demands that no version is added |
| `TestAReleasedNameIsClaimedInOneRunIfItsFirstVersionCannotBeThatRuns` also runs with a key in an agent | Stricter. That case is the old one, in which both claims have the same bytes |
| `owner.txtar` expects exit code 3, and not 0, from submitting a new draft of a claim whose name has been released | As strict. The 0 was [a bug](bugs/drafted-twin.md), and the warning is still demanded |
| `TestAPreparedDirectoryMayBeCopiedUntilTheKeyHasRun` became `TestACopyOfAPreparedDirectoryIsLostMemoryUnlessItWasMovedOut` | Stricter. The copy that it had allowed [could fork the registry](bugs/unstamped-backups.md). A copy that is put back after the key has run must still be recognised, and one that is moved must keep its frame |
| The ledger's helper `reach` returns an error of `Extend`, and the simulator's forger lets `Extend` refuse with `ErrExcluded` | As strict. That refusal is [the fix](bugs/repeated-leaps.md), and any other error still reaches the test |
| The simulator always verifies a checkpoint under a roster that its receiver lacks, and a scenario can make a leap slow | The first is what a server does. The second changes nothing unless it is asked for |
| The tests of a second end and of a lone rival share their steps with new tests | As strict. The scripts and the demands are the same |
| `TestAddAndRemoveLeaveTheRestAsItWas` adds a record that is there already with its own TTL, and not with another | As strict, with `TestAddDoesNotPassOverAnotherTTL`. The old case demanded [a bug](bugs/add-passed-over.md) |
| One case of the new `TestAnOriginWithNoFinalDotIsAppliedOnce` came to name the origin | Without one such a file is [now refused](bugs/import-later-origin.md), which another test demands. It expects the same data |
| Two tests of released names in js/test/owner.test.js give their gateway a history to serve, and the storage in js/test/remember.test.js can list and remove keys | As strict. The client now reads that history, and the page uses those calls |
| `record.Uniquely` and its signer are excused from the vectors' mutations | Rightly: they sign, and check nothing that was received. `TestUniqueSignaturesDifferAndVerifyAnywhere` tests them |

#### The wide check no longer excuses a slow claim

The same reader made this change, and nobody else has checked it. The judge had let any `Claim` or `ark claim` take a released name a second time (P24), and any but a paused command be called lost though its record was saved (P22, P67). That was [the bug](bugs/slow-claim.md).
Now no call of the library is excused, since the load never repeats one. A command is excused only if an earlier run of it printed its result and was then killed: that run may have removed its pending record, so the next is a new claim.
Such a run is now excused if it is paused too, which it was not before. The judge's tests have six new lies, of which the old judge misses five, and two new stories that it must accept.

Two short runs on real processes were judged so, on two cores of a busy machine and with `--unhurried`. The second had twelve times the usual share of `ark claim`, and twice that of releases. It broke none of P22, P24 and P67, with 772 runs of that command and 1,220 calls of `Claim`, though 14 calls ended late (P38).
No run was killed after its result, so only the judge's tests have met the excuse that is left.

### The sixteenth reader, from 425f73b to 8b75345

A tester who wrote none of it read these, and ran the new mutation.

| Change | Verdict |
|---|---|
| The judge's rules on repeated and lost claims, and the recording of `AfterResult` | Stricter. It newly excuses a paused run that follows a printed result, which is right |
| The fifteenth reader's mending of `TestAttackByFramingLaggardsWithOneRetiredKey` | Stricter, and its mutation is caught |
| `TestEveryFieldTravels` lets a pulse end before `outset` | Necessary, but it no longer tried the 31 cuts within that field. `TestAPulseOfABuildThatNamesNoOutsetIsRead` now does, as the reader asked |

### The wide check's rollback

Its rollback is meant to leave no trace, but since [unstamped-backups](bugs/unstamped-backups.md) the copied log gave it away. So `leaks` could not stage its attack, and the other plans staged an easier one. The checker made the change, and that fix's author read it.

| Change | Verdict |
|---|---|
| A log that is rolled back is given a new time of writing | Stricter than it had become, and as strict as it was. The operator again takes the old disk for a good one |

### The salvage of pages in a rescue

These came with [random-plan](bugs/random-plan.md). A tester who wrote none of it read them, and those of the mirror below, and ran them with their rules removed.

| Change | Verdict |
|---|---|
| `TestAPageInAStrangersDataIsNoRivalOfASavedClaim` was made weaker for two commits, and makes its old demand again | As strict as it was. No test demanded that the slot is listed, and this one now does, as the reader asked |
| `TestALiarsPageThatCoversATrueOneDoesNotOutrankIt` also damages the honest copy, and demands that the slot is listed | Stricter |
| `TestOneBadByteCostsTheSalvageOfOnePageAtMost` no longer takes a `Span` | As strict: it had ignored that argument |

### With the cures of the ninth attack

The tenth attacker, who wrote none of it, read these, and tried the excused mutants by hand.

| Change | Verdict |
|---|---|
| Eleven vectors of evidence that must pass follow no change of key, and two files have theirs under the new roster. The two vectors for three lost keys are now for one | As strict for the new rule, which is itself weaker for P70. No vector had four seats, so none noticed [what that rule costs there](bugs/two-logs.md) |
| The vector "no statements, and five signers that are still seated" is now *retired*, and five vectors are new | As strict. `TestACheckpointIsCredibleWhileFiveSignersAreSeated` fails if the count is moved either way |
| The lists of mutants that no vector need notice have entries for what is remembered of handovers, and for `newAsk` | As strict, but for one mutant in JavaScript that no test noticed. The two lines that the reader asked for now do |
| The judges of the vectors take `handed` and `previous`, and forget what earlier vectors have shown | As strict |
| `TestEveryFieldTravels` cuts a pulse's outset off, where it used to zero it | As strict: the bytes are the same |
| The mutation "believing a retired signer after losing its memory" has another pattern | As strict |
| `TestAFrameIsReadWithEachEndingThatABuildHasWritten` has a case with a scope and an outset | Stricter |

### The mirror's requests for certificates, and three excuses

Since [one-owner-fills-the-wants](bugs/one-owner-fills-the-wants.md), `request` takes a source with each slot.

| Change | Verdict |
|---|---|
| `TestNoCertificateIsAskedForWhileTheLedgerIsFarBehind` and `TestRecentCertificatesAreDroppedAtAChangeOfRoster` pass their slots in that form | As strict |
| Three excuses of `TestVectorsCatchTheLossOfAnyRule` name the same conditions in `NoteTakenUp`, where [they have moved](bugs/laggards-ledger.md) | As strict, by reading |

### With crash-in-a-handover

A tester who wrote none of it read these, though the second fix follows that tester's advice.

| Change | Verdict |
|---|---|
| `TestAnOperatorIsNotRetiredWhileOnlyItHasItsLastCheckpoint` shares its way of asking for a status | As strict |
| The simulator shows a leaving operator checkpoints that are only credible, as its server now does | As strict. Only honest peers show one there, so `TestAnOutgoingKeyVotesUntilFiveSeatsHaveItsLastCheckpoint` guards the count |
| `TestAnOperatorJoinsNoRosterBeforeItHasReconsidered`, `startSlowClaim` and Python's test_handover.py share their staging | As strict |
| `TestAnOperatorSaysOnceThatItWaitsForItsPeersInANewEpoch` calls `join` first | Stricter: it had passed although no real handover logged the line |

### Three mutations that the new rules had hidden

With the cures of the ninth attack, a second rule stopped each of these attacks, or the evidence had lapsed. So the mutations were no longer caught. A tester who wrote none of it ran the new ones by hand.

| Change | Verdict |
|---|---|
| "believing a checkpoint of a roster that has been left" also takes out `mayBeASecondEnd`. A new mutation takes out `superseded` alone, and another test catches that | As strict |
| "holding to the numbers of a forged epoch" also takes out `disprovesLog` | Weaker, since nothing took out the first rule alone. A new mutation does, as the reader asked |
| `TestAttackByLeadingAnOperatorToARivalAndBack` fails at a contradiction even if its evidence has lapsed | Stricter |

### With replies-add-up

The twelfth attacker, who wrote none of it, read these and the next.

| Change | Verdict |
|---|---|
| The resolver's helper `replyFrom` calls `exchangeOver` on a new budget, since it has become a method. No assertion has changed | As strict |
| `honestMessages` in `pointers` has one more message | Stricter |

### With seated-but-misled

| Change | Verdict |
|---|---|
| Two vectors whose signers are all seated, under a roster that has lost a key, are now *retired*. A new one is *ok* after changes that replace no key | As strict for the new rule. The old verdict of the first was the bug |
| `TestOnlyARetiredSignerMakesACheckpointOutlived` is now `TestACheckpointIsOutlivedOnlyIfItsRosterHasLostAKey` | As strict, and it fails without the fix |
| `TestAttackByAForgedLossOfASeat` has its checkpoint signed under the forged roster, since the victim no longer believes the other | As strict. It fails if the victim stays retired |
| arkcheck's own verifier refuses a certificate whose roster has lost any key, and the judge's test demands that of a client that knew | Stricter, by a later reading of the diff: the verifier refuses all that it did and more, the one case that turned from valid to broken was the bug, and a new case keeps the certificate valid for a client that did not know |
| The test of unknown headers in cert/complete_test.go asks `Unseated`, since `Retired` now takes a quorum. The excuses of mutants follow that | As strict |
| `TestAChangeFromAVersionThatWasGivenUpDoesNotReplaceAnotherOfThatNumber` has one more step: `ark add --from` is refused too, and does not advise `--force` | Stricter, by a later reading of the diff: every old step and assertion is kept, and the new step only adds two demands |

### With repeated-from, audit-warning-not-in-json and unreadable-update

| Change | Verdict |
|---|---|
| `TestAChangeFromAVersionThatIsRepeatedIsNotCalledLost` is no longer expected to fail. Its steps are the same, but it now takes the exit code as the other tests do. It had read a success as code 1, and so could never have passed | Stricter. The steps are the same, and it must now pass. With the fix undone it fails, with exit code 3 |
| The connections of the tests in internal/cli can withhold history, which only a new test asks for | As strict, by reading: nothing changes unless `withholding` is set, and no old test sets it |
| `TestADirectoryIsAuditedByItsOwnRostersWhileTheRegistryIsDown` has one more step, which demands the warning in the JSON | Stricter. Every old step is kept, and the new one fails with the fix undone |
| The server of the tests in internal/gateway/updates may be given a log, which only a new test does | As strict. The default is the same, and the new test fails with the fix undone |

### With led-back

| Change | Verdict |
|---|---|
| In the simulator, laggards that `bringOver` starts, and those of `TestAttackByShowingLaggardsTwoChainsOfOneEpoch`, give up their memory as honest operators do | Stricter. The 21 nearest mutations are still caught |
| Two tests in client/rival_roster_test.go make their changes of roster with one helper | As strict. The helper is the old loop, and both fail if the client does not compare its chain |
| `TestADraftedClaimThatItsLookupShowsToBeGivenUpIsNotCalledSaved` gives `concludeFirstClaim` the draft, where it gave the record | As strict. It gives what the command gives, and fails without `checkStillCertified` |

### With history-on-a-slow-link

| Change | Verdict |
|---|---|
| In `TestWhatRetiredKeysSaidFirstIsJudgedAgain` the retired keys send their page after 2.2 s, where it was 1.2 s. The test needs the news, at 2 s, to come before the walk ends, and had relied on a reply after 1 s being thrown away. It still fails if `History` does not begin again under a new roster | As strict. If `History` does not begin again, it fails with the same error as the old test did on the old code (3 of 3). At 1.2 s the new code takes the forged page before the news at 2 s, which is outside the test's premise that the honest operator is heard before the call ends |
| The dialler of the victims in client/retired_test.go is a method of its own, which a new test uses | As strict, by reading: the same code, moved |
### With plan-of-an-earlier-halt

| Change | Verdict |
|---|---|
| `TestRescue`, and the rescues of `arkcheck`, give `ark rescue sign` the codes that `ark rescue halt` has shown | As strict. No step or limit is changed, and the three refusals with exit code 5 still come for their old reasons (no survey, another plan signed, 8 of 9 signatures) |
| The tests that call `members.Halt` give it an empty note | As strict, by reading: only the argument is new |

### With outgoing-not-halted

| Change | Verdict |
|---|---|
| `TestChangesOfRosterDoNotTakeAPlanBack` and one case of `TestAPlanGivesUpNoCheckpointThatItWasShownUnlessToldTo` replace five keys, and let their plans go on without the surveys of those | As strict, since the rule is new and no old demand is dropped. At first every scene had that excuse, which hid a rule that demands too much. The checker asked for it to be kept to these two |
| `TestAPartyHaltsForItsOwnOldKey` became `TestOnlyAPartyThatHasLostItsKeyHaltsForItWithAnother` | Stricter. The old case must now be refused |
| `TestAForgedBranchIsFoundOutWhateverItsLength` has a step with `Evidence` | Stricter. The old steps are kept |

## The tests that changed with restarts, the race and handovers

These verdicts are from the diff since db7e27c, and were made apart from the changes. Four replacements were weaker than they had to be, and have been mended.

| Change | Verdict |
|---|---|
| In the simulator nobody vouches for a disk that has been put back | **Was weaker.** The scenarios' text was unchanged, but their old disks no longer voted, so they never reached the rules that they were about. Only two had been given a false vouch. All that put back a log have one now, through `replaceAndVouch`, and pass |
| `TestAPulseOfABuildThatNamesNoOutsetIsRead` is removed with the code that read such pulses | **Was weaker.** It also demanded that no pulse decodes from a part of its end, and the general test of that still left out a pulse's last 32 bytes. It leaves out none now |
| In `wrong-clocks` a gateway's clock jumped by 110 s, where it was 19 minutes | **Was weaker.** Signatures are shorter, so a gateway may be only two minutes behind, but it may still be twenty ahead. It jumps up to 19 minutes ahead and 110 s back, and one run of the episode broke no promise |
| The mutation "being content with blocks that peers pass on" | **Was not caught.** Its rule is gone. What [replaces it](bugs/rigged-race.md) has a mutation that the same test catches |
| About 45 scenarios, `age`, `calm`, and tests of the operator and the client have the outgoing party pass on its end, or vouch for the newcomer | The demands are unchanged, and a person helps where the promise now needs one. What happens with no call has tests of its own |
| The tests of `two-ends`, `dropped-replacement`, `leaving-a-rival`, `laggards-ledger` and `five-snapshots` are no longer expected to fail | Stricter, since the old ones had never passed. Those of the last two demand what they did. The others ask less of progress where five keys are faulty, and add demands of safety |
| `TestAttackByFramingAnOperatorWithItsOwnVote` has one more forged checkpoint | As strict. The attacker needs it to reach the same state |
| `TestASeatRejoinsThriceAtOnceAndThenAtThePaceOfTheRules` goes through `Apply` | As strict, with the same numbers |
| The two mutations of `KeepsWaiting` are removed with it | As strict. Both of their tests remain |
| `TestAnOperatorThatCannotReadItsLedgerSignsNothingMore`, `TestAttackOnReadsOfTheLedgerBesideTheCore` and `playSecondEnd` no longer rest on a seed's luck | As strict, by reading. Only the staging differs |
| `TestAttackByChargingCopiesToTheRoad` sends its update only to honest seats | As strict about the road. The limit of 500 ms is the same |
| `TestStatusShowsAnOperatorThatVotesAndHasYetToBeGranted` holds up the grant by losing votes. The tests of Unicode vouch for their disks | As strict. The assertions are the same |
| A directory with no stamp is not set aside, in package custody and in keep.txtar | The rule has changed, and the case is now pinned as one that nothing speaks for. It cannot vote either way |
| ceremony.txtar, dev-copied.txtar and the rest of keep.txtar | Stricter. Steps and refusals are added |
| A rescue's scenes declare absent seats lost, and counts of names leave out or include the markers | As strict. The waiting has three tests of its own |
| "five ahead of the log against four in the fold" carries one record, where it was two | The rule has changed. The slot is still listed, and `TestWhatIsFrozen` demands the freezing of such a case |
| The model's worlds with old disks have `falseWord` | As strict, since that is how they behaved. The new world without it has no repeated `init`, which is a false word too |
| The wide check's administrator vouches after a boot, and `ready` needs an operator to be proven | Stricter where few machines boot or a process merely restarts, since nobody helps there |
| The wide check lets a stale read be refused between a seat's two keys | Weaker by the new promise, and only for that reason in that outage. Three cases pin the bounds |
| The wide check lets `Claim` lose to a version 1 that was replaced up to 30 s before | Weaker by the new promise. Cases pin any other version, and a longer time |
| The wide check no longer excuses a repeated claim that takes a released name back | Stricter |

## The tests that changed with admission, sealing at once and the last cures

These verdicts were made apart from the changes, from the diffs. Where one says that the old form passes, that form was run against the new code. Five replacements were weaker than they had to be, and have been mended.

| Change | Verdict |
|---|---|
| The `TestRush…` tests and the workloads | None is eased. Since db7e27c their file only gives weights to two new messages and logs another seat, and no workload has changed. `TestRushKeepsTheQueueOnAFullLinkShort` is new, and its limit fell from 250 to 160 ms |
| The tests of a narrow link go by the median queue, where they went by the ninth decile | **Was weaker.** Half of the votes could wait for any time. The ninth decile was 7 to 107 ms in 90 runs, so its old limit of 50 ms was wrong. It has one of 250 ms, beside the median's |
| `TestStrangersCannotFillALinkThatSuitsTheRules` asks for 10 names at a time, where it was 50 | **Was weaker.** `TestStrangersCannotFillALinkWithLargeAsks` asks for 50. A queue on a real narrow link is a better measure than bytes on an endless one. Neither judges the first 2 s |
| `TestAMobsLookupsFollowTheRules…` is renamed, and it and `TestStrangersCannotFillTheLinkWithOutcomesEither` set `reply_bytes` | The bounds are as tight or tighter. **Was weaker** in that no test had a modest reader beside a mob under the default. `TestAMobOnANarrowLinkLeavesRoomForAModestReader` has |
| `TestFloodsLeaveMemoryBounded` pins the old lane of updates | **Was weaker.** Nothing bounded the memory under the default rules, where the junk holds 155 MiB. It runs under both, with 144 and 168 MiB |
| `TestAttackByDisplacingEveryLargerClaim` judges only claims that have got in, and three tests of mobs narrow the windows by other limits | They reach their rule again. **Was weaker** in that no insistent claimant had to get in. The old forms of all three pass, and that of the first is back as `TestAttackByAMobOfTheSmallestClaims` |
| `endEpochs` ends an epoch after 1.4 s, where it was 1.75 s, and a mutation moved to a new test | Another attack, and no harder or easier. The old form passes, and both run |
| `feign` has a limit of time | Stricter in one test, and as strict in two |
| The desk's tests take the room from `roomFor`, and round half of an odd count up | As strict. The counts are still exact |
| `TestUpdatesAreNotRefusedWhileANeededOperatorIsSlowForAMoment` must pass, and a longer stall is expected to fail | Stricter |
| The mutation "a window that never narrows" names `w.first` | As strict. That is the old widest size's place |
| Two tests of sealing moved from real operators to stand-ins that show no checkpoint | As strict. The times and assertions are the same |
| `TestAClaimThatCannotBeConfirmedIsUnknown` signs with a key that always signs alike, and `TestOwning` expects no step of confirming | As strict for the new rule. Each pins it |
| The simulator's forgers call `fold.Bind` | As strict. Their forgeries would otherwise be turned away unexamined |
| Scenarios call `replaceAndVouch`, the pulse's test covers all of it, and the mutations of detours and memory follow the code | Stricter |
| The wide check judges reruns of a claim, stale reads between two keys, and restarts more closely | Stricter. `rolling-restart` keeps both of its demands, and gains one |
| `leader-fitful` has a second, shorter delay, and most restarts must cost under half a second | Stricter. The old delay and limit are kept |
| `TestAFrozenWriteComesBackOnItsCertificate` has seats forget the first certificate | Stricter |
| `example.de` is refused where it was warned of, and `api.v1.dev` gets no warning | The rule has changed, and both are pinned. The second is a warning less |
| A transfer's test uses a plain key for its draft | As strict. The encrypted key has a test of its own, which demands more |
| `TestAnUpdateThatIsHeldBackNeedsItsGrantsAndAPlace` is `…NeedsAPlace` | The rule has changed. The bound and the other secrets' freedom are still demanded |
| `TestACheckpointIsOutlivedOnlyIfItsRosterHasLostAKey` is `…IsRetiredOnlyIf…` | Stricter. It has the same four cases, for two kinds of verifier |

Eighteen tests of db7e27c are gone by name. Four of them tested the memory of handovers or a short pulse, and went with that code. Each of the other fourteen has a successor in the tree. The verdicts on those of commands and of reads between two keys are in [the check of the defaults](check-of-the-defaults.md#the-changed-tests), and those on the three of laggards are in the section above.

## The last changes of protocol 4

A model that had not written them read these, and ran nothing. The wide check's five tightened judges, the scripts that catch five mutations again, and the vouch in the primary's test are as strict as before, or stricter. Two are looser, and were kept:

- `TestAttackByAskingToRejoinForMinutes` allows 20 ends where it allowed 7, because the wait now doubles only once. The fold's own test pins each wait exactly.
- A tap in a browser test waits for its target to be visible, where it demanded that at once. A tab changes only after the tap on it has returned, so the demand failed by chance. A target that stays hidden still fails the test.

The judge of `arklab`'s histories demanded that a lost write is shown its own slot's record. The benchmark now calls `Client.Claim`, which shows a late loser the name's newest record, as its documentation says, and one run was failed for that. The judge accepts a later version for a lost claim only if the history has another record as version 1.

## The core, the simulator and seal, from 0645641f to 730d80d3

A model that had not written these changes read all of them. No test was removed. It ran every mutation whose text had changed, and each is caught.

### Weaker, and made strict again

| Change | Verdict |
|---|---|
| `TestCheck` wanted a roster of 2⁴⁸ refused, where it had wanted 2⁵³ − 1 accepted | It hid [a fault](bugs/old-envelope-refused.md). Restored |
| The mutation "taking a leader's lateness for a queue" cut `FinishWithin` to 600 ms, in place of 900 | It hid nothing: the old judge and the new both catch 900. Restored |
| The storm's liars replayed an overheard envelope, which had become a slip that is good for one seat and cannot be spoilt | No replay could become due. They replay the whole envelope again |

`TestAttackByRushingASpoiltCopyToEverySeat` allowed a second. With [the backup of a spoilt bundle](bugs/own-spoilt-bundle.md) its mutation passed in that time, so it allows half of `BackupAfter`.

### Changed with a rule

| Change | Verdict |
|---|---|
| The gauge's test gives the time of the votes, 700 and 800 ms, in place of the log's, 900 and 1,100 | As strict. It brackets the threshold more closely |
| Endorsements go by bundle in the tests of `early` and `desk`, in the referee, and in `road_test` and `lapsedmark_test` | Stricter. The roots are checked too |
| A rush weighs an endorsement as one entry, and a bundle as much as before | As strict for claims |
| The vectors seal by the new layout, and the desk's tests name an envelope by its identity | As strict |
| The mutations of grants edit `GrantedTo` | As strict. All three are caught |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `TestRushBesideLiarsWhoEndEpochs` and `TestAttackOnAnOperatorThatIsKilledTwiceAsItRejoins` must pass | Stricter |
| The referee asks for the horizon and checks the pages' time. `openEveryWay` opens slips too | Stricter |
| The storm has misdealt envelopes, false paths and misnamed endorsements, and one seed in seven has an opening | Stricter |
| `shun` keeps `HelpBytes` from growing with the lanes | As strict. Without that the attack would have become easier to bear |
| `TestAttackByOtherBlocksForOneWhoSignedTheTrueEnd` waits for a checkpoint that it assumed | As strict. It is a step of the script, and the same state is demanded |
| `TestTheClocksOfReplacedLiarsDoNotAddUpWithTheirSuccessors` notes the roster's version and sets it back | As strict. Both assertions remain |
| The bait's checkpoint is prepared with its time | As strict. It would otherwise be no bait |
| The adversary overhears one hand of each deal | As strict. It heard each bundle once before |
| `wire.Batch` for `cert.Batch`, new arguments, and mutations fitted to moved text | The same tests |

## Own shares, sponsors, the fitness check and dates

A model that had not written these changes read each of them, and the code that it tests. It undid none, and ran only the three tests that it tightened. Those pass, so the looser ones hid nothing.

| Change | Verdict |
|---|---|
| Two tests of EPP want `crID` absent for a name that the gateway did not create, in place of `crDate` | Weaker. The ledger supplies that date, but any date within an hour passed, such as the time of the query. `TestANameThatWasWrittenElsewhereHasTheLedgersDates` demands the ledger's own |
| The test of the fitness sample counts the work of six kinds of write | Stricter, but it had stopped comparing each opened claim with the sealed one. That is restored |
| Excuses for mutants of `roster.Opening`, `NewWithRules` and `Quorum.Lot` | True: the encoding holds no negative number and no `int` above 2³¹ − 1, and no verdict rests on `Lot`. But no test gave those values from Go. `TestAnOpeningThatCannotBeEncodedIsRefused` does |
| "Slow opening" gives way to slow proofs, large claims and rivals | As strict. The ordinary rate of opening only words the advice, and each rate that bears on the verdict has a case |
| The test of the alerts counts refusals by their reason | Stricter. The flooded seat must still raise its alert, and a rationed one must not |
| `dashboard.txtar` and `kit.txtar` run a registry with an allowance, and wait for a claim and an agreed time | As strict. Every query and metric is still demanded, and those of an allowance exist only with one |
| Two steps of the launch guide are retried | As strict. Both are new, and each is then run again and matched in full |
| The launch guide must contain `--wait`, in place of `ark transfer` | As strict. No other page starts a rehearsal |
| `TestCheck` has the bound of 2⁵³, and the mutation of `FinishWithin` has 900 ms | The originals |
| `TestAttackByRushingASpoiltCopyToEverySeat` allows 350 ms, in place of a second | Stricter |
| The storm replays whole envelopes and smuggles bundles in mixed forms, and the referee judges `Paths` | Stricter. Seeds run otherwise, but their number and the hard cases that they must reach are the same |
| `TestEachAimActsAndLeavesNoEvidence` demands two more deeds, and its liar keeps the shares of the bundles that it made up | Stricter, with the same limits. The test stops a second seat once the liar has reformed, and a liar that lacked shares which its receipts promised would still be faulty |
| `rdap.New` takes a calendar, and the verdict `Elsewhere` is named `Warning` | The same tests |

## Two scripts that rested on luck

After the changes for fewer bytes, two mutations were no longer caught. Each script was made to reach its case for certain, and its mutation is caught again. [Another reader](#earlier-changes-that-had-no-check) found both as strict.

- `TestAnOperatorThatCannotReadItsLedgerSignsNothingMore` leaves the victim idle before the read fails.
- `TestAnOperatorResumesFromACheckpointThatIsNewerThanThePulses` lets only the newest snapshot through, and none before the pulses.

`TestAttackByShunningForMinutes` failed at the same time, since one operator fetched blocks for five seconds before the leader had lost its race. The test is unchanged: such an operator now asks to be passed blocks sooner.

## After 4e94638f: the split client, the merged labs, and windows that wait

A model that had written none of it read each test, mutation, fixture and harness that the differences show as changed. No test was removed, and one was renamed.

### Weaker, and mended

| Change | Verdict |
|---|---|
| `TestABundleThatNineHaveNotStoredIsNeverExcused` lost its call of `excuse` | It looked only once the receipts were late, when nothing is excused anyway. Excusing every bundle passed all the package's tests. It looks earlier too, and then fails on that. It hid nothing |
| The lab's claimants wait 180 s longer under draws | Right for a workload with an absent operator, since the protocol lets a window wait that long. But it also loosened the older workloads, which have no faults. Those have their 30 s again |

### As strict, or following a rule

| Change | Verdict |
|---|---|
| `TestRushBesideLiarsWhoEndEpochs` has `rejoin_checkpoints` 1, in place of 3 | As strict. The same seven epochs began at the same checkpoints as at 4e94638f. With 3 there are six, and it passes too |
| `TestAStandstillIsExcusedOnlyIfNobodyIsBehind` | It follows the new rule, and has one more case. Its late claim is a tenth of the window, where it was a thousandth, since lateness counts by how far it narrows the window |
| `TestWhatAPeerCanDrawByAskingIsBounded` divides by bytes, and not by cost | It allows more copies, as the rule does. The bound is still `HelpBytes` |
| `TestModestCallersShareHalfOfTheCores` is `TestModestCallersShareTheirPartOfTheCores`, with five eighths | It follows the rule, and states the bound itself, where it had read it from the code |
| The order of an update's seats, the greedy source's three refusals, 32 paths for a false column, 203 s for a draw, "row 2", `4-may.ark`, and several codes of EPP | Each is as exact as it was |
| `TestNoDataIsFarCostlierThanOrdinaryRecords` counts, where it timed | Stricter by [its author's four mutations](bugs/costly-zone-data.md), which were not run again. It cannot see a long search inside the standard library |
| Three tests of JavaScript give `reveal` | As strict. The spelling of a name, and the following of rosters, are in code that both kinds of lookup share |
| The tests of `tree` and `ledger` use outlines | As strict. A server does so, and a start without an outline is still among the cases |
| `cert` excuses the mutants of `codec.Memo` | True: no reader decodes with one |
| Four refusals of EPP want 2306 or 2004, in place of 2005 or 2004 | Stricter. A value that is well formed but not allowed, or out of range, is no error of syntax, and each old code keeps a case |
| The gang's mob goes to a seat's relays, if it has any | Another attack, which gets more claims in. Where there are relays, no workload's mob then knocks at the operators' own ports |
| The attacks that end epochs also run with the shortest wait, and several mutations have other judges | Stricter. With two free rejoins for a shard, the default rules had made those attacks milder with no change to their text. Two mutations gained a second edit, and so show only that a pair of rules is needed |
| The default lane for claims is 5,000,000, in place of 4,000,000 | The simulator's rushes take the default, so they have a quarter more room for the same load. They were not run again with the narrower lane |
| Seven mutations moved | Each was run, and is caught |
| A truncation in `faultfs` syncs only if something is held | As strict. With nothing held, a kill had nothing to drop |
| The client's tests moved to its inner packages, and scripts share their setup | The same steps and limits |
| One seed in seven has sponsors | Stricter |
| The labs share `rig` and `users` | The same plans, limits, mixes and draws. An error that is both refused and unknown is held to the stronger promise. [The judge still fails](check-of-the-registrars.md#the-judges-can-fail) where it must |
| `TestRecordsThatTheLibraryMisreadsAreSavedExactly` and `TestTheSampleTakesAllTheWorkOfEachKindOfWrite`, which had been found weaker | Both have what they lacked: UDP, records that must be refused, and each stranger's share |

### Earlier changes that had no check

| Change | Verdict |
|---|---|
| `TestAttackByRushingASpoiltCopyToEverySeat` has five leads | Stricter. The first one is among them |
| The two scripts that rested on luck | As strict. Each only takes away a way to pass by chance |
| The tightened tests of EPP's dates, of the fitness sample and of an opening's bounds | Each only adds a demand |
| Two mutations each remove two guards | Both are caught. They show that the pair is needed, and not that either guard is |
| The wide judge takes 402, 403 and the exits 13 and 14 near a rule's window, works out included records, falsifies only a write that was sent once, and allows 30 s only for a stranger's claim | The last two are stricter. The first two follow the documents. An including name's transfers are judged only at the end, which the check's manual says |
| Nobody's name is not the hash of zeros, and the gang's mob sends valid claims | As strict, and a dearer attack |

## The last 300 commits before protocol 5's release

Models that had not written the changes read them. Hardware: 3 of 32 shared vCPUs.

### Tests that are gone by name

Of 77 names, 47 were only renamed, all in 2e80e5df, which changed no number or comparison in a test. Eleven have successors that are as strict, and twelve tested mechanisms that were deleted. These seven had only weaker successors.

| Test | Verdict | Now |
|---|---|---|
| `TestALongerRouteSoonCountsAsDistance` | Weaker: 100 ms in 41 s, where it was 300 ms in 30 s. It hid [a fault](bugs/longer-route-passes-for-a-queue.md) | Restored, with a rush that shows the harm. Both are expected to fail |
| `TestTheGaugeShowsOnlyAQueueThatAQuorumMustWaitFor` | It had no successor, and hid nothing | Restored with its five cases about receipts, through real reports. Its two about votes tested a reading that is gone, and `TestRushBesideASlowOperatorThatOnlyTheVotesNeed` has their subject. The case of an unneeded peer no longer sets a time for the votes |
| `TestRushBesideALeaderWithOneDarling` | Three darlings are another attack, which avoids the change of view. It hid nothing | Restored with its limit of 2 s. It now ends in view 4, where the leader stayed |
| `TestAWriteGoesToTwoSeatsOrFiveAndHasOneCertificate` | Its writes were updates, and its successor's are claims. For updates two bounds have changed on purpose: five seats after 600 ms in place of 1,250, and a certificate from each seat unless over 64 writes are under way | `TestAnUpdateGoesToTwoSeatsOrFiveAndHasACertificateFromEach` demands the exact counts |
| `TestAOneShotClaimTakesOneRaceAndTwoHandshakes` | [Changed on purpose](five-at-once.md), so that four silent neighbours cost a new client half a second | Its successor demands exactly five, and the same time of departure |
| `TestWhileASeatHoldsBackNoLaneGetsMoreThanTheFifthBusiest` | Changed on purpose: a liar gets 5/4 of the fifth busiest lane, but in every rush, and not only while claims are late. The successor's honest seats were all alike, so it could not tell the fifth from the sixth | It demands five for four beside uneven seats too, and has the case of a good day again. It fails with 3/2, and with the sixth busiest |
| `TestWhatAPeerCanDrawByAskingIsBoundedByItsCost` | [Changed on purpose](bugs/looser-bounds.md): a copy counts by its length. But the successor measured only one burst | A peer that acknowledges at once must draw 90 to 100% of `HelpBytes` for ten seconds |

### Changes in the last 40 commits

| Change | Verdict |
|---|---|
| `TestAttackByChargingCopiesToTheSharedRate` has true updates for padding | **It no longer caught its fault**, since the copies were paid for by the time that it sent its update. It hid nothing. It now sends updates all through the fetching, allows each 300 ms in place of 500, and judges a mutation |
| A unit test replaces the mutation "a copy that costs as much as a new update" | It fails on that mutation. But its marker is a stand-in, so nothing tested the real one's prices. `TestOnlyAnUpdateThatNeedsACheckCostsOne` does |
| Two mutations of the lanes were dropped, and "sending claims whatever has been finished" has another edit | As strict. Each of the three old edits was made again, and a unit test fails on it |
| `five-liars.json` has a partition that the liars bridge | As strict. The run shows that the checker can find two certificates, and the protocol must bear any partition. With four liars and the same partition, one run had no violation. With five it had 19 |
| `TestTwoProcessesWithOneKeyDoNotVoteInOneLife` gives no false vouch, and drops the old process's requests after 15 s | As strict about safety: without the rule that it guards, it fails in 4 runs of 4. It no longer demands that the new process wins the contest, which nothing promises: a key that runs twice counts as faulty |
| `TestNoClaimsFollowABundleThatTheRegistryIsSlowToFinish`, and the least rate of a braked lane | They were eased, and d7408d84 restored what they had lost. A braked lane keeps 1/128 of its rate on purpose, where it kept none |
| The search for a second end takes other steps | As strict. It only sets the scene, which is still demanded |
| `TestRushBesideALeaderThatDalliesUntilItFalls` allows 1,650 ms in place of 1,750 | Stricter |
| The wide check refuses liars in `outage-in-change` | Right. Their votes would end the outage that the episode is about |
| The RDAP benchmark has 32 connections and waits when it is refused | It is no test of a promise, and now keeps to the documented limits |
| The wide check lets a write of unknown outcome land during its audit | As strict, but for a stale history that lacks a write which is under a second old and which no client has seen |
| New arguments, moved helpers and added assertions in other commits | The same tests, or stricter |

### Tests of 95d457b7 that had gone before those commits

Another 160 or so names went with the rewrites of rescues, `ark renew`, bills, rejoins and request ids. A model compared their names with today's tests and with the pages of the bugs that they had guarded, and read eight whose subject seemed to have outlived its mechanism. It did not read the rest. Two of the eight had no successor. Both pass on today's code, so they hid nothing.

| Test | Verdict |
|---|---|
| `TestNobodyCanTakeAMarkerByItsPublicSeed` | Its guard had stayed, and no test of markers or frozen slots failed without it. It is back on a running registry, where it fails without the guard |
| `TestClaimsThatWaitForADrawDoNotKeepAnUpdateFromBeingHedged` | The rule that it tested is gone, but the promise is not. It is back as a test of the whole client |

### The flood of valid claims

`TestValidClaims` failed once at 263 MiB, where it allows 261. With `GOMAXPROCS=32` on three cores it failed in 4 runs of 22. The test is unchanged.

| What held the memory, in a run of 268 MiB | MB | Now |
|---|--:|---|
| Clients' envelopes and their trees of hashes, at each of the three seats that they were handed to | 61 | 35. A seat lets go of them once the claim is settled and answered, unless it has bundled them |
| The lab's disks, which are in memory | 62 | The same |
| Peers' bundles | 25 | The same |
| Opened records, and the indexes of items, endorsements and names | most of the rest | The same |

With that cure it passed in 48 runs of 48, on cores that were shared. The median was about 200 MiB, and the highest 257. The readings vary with how many seats bundle the same claim, which rests on timing, so the test can still not be proved to pass.

## A second reader of the restored tests and of the audit's second reading

A model that had written none of 2de3ea97, ce76a07b, cb469287 and cf4cf6b3 compared each test with the one that had been removed, and planted faults in the code under test. Hardware: 2 of 32 shared vCPUs.

### Weaker, and mended

| Change | Verdict | Now |
|---|---|---|
| `TestTheGaugeShowsOnlyAQueueThatAQuorumMustWaitFor` goes through real reports | The late liars' receipts took 5 s in a span of 2 s, so they never came, and the case was that of silent liars. It also read the gauge just when a lost packet did not show. A gauge that timed every receipt after the ninth passed, and so did one that believed a single slow receipt. It hid nothing | It runs 6 s more, and reads the gauge after each receipt. Both faults fail it, as do five others |
| The audit lets a write land between two readings, if its date is later than the first | In the plan `machines`, wrong clocks can move the agreed time years ahead, and every date then counted as later. A stale history passed there, if no client had seen the missing write. This was found by reading, and shown on the judge alone | A date over a minute after the second reading excuses nothing. So in that plan a write that really lands during the audit can fail the check, as it did everywhere before cb469287 |

Otherwise a stale history passes only if it lacks a write that no client has seen, and that reached the ledger later than a second before the reading. Without the check of the date, or of what clients have seen, the judge's test fails. Nothing tested a second reading that is shorter than the first, and a case now does.

### As strict

| Test | Planted faults |
|---|---|
| `TestALongerRouteSoonCountsAsDistance` | It has the original's times and bounds. With a drift five times as fast it passes, and its mark then fails the run |
| `TestRushBesideALeaderWithOneDarling` | It has the original's attack and limit. It fails if `FinishWithin` is 200 ms |
| `TestInARushNoLaneGetsMuchMoreThanTheFifthBusiest` | It fails with 3/2, with the fourth or the sixth busiest, with a cap on a good day, and with none while claims are late |
| `TestWhatAPeerCanDrawByAskingIsBounded` | It fails if a copy counts for four fifths of its length, or if feeds ignore `HelpBytes`. The removed test was expected to fail, and demanded a rule that was given up |
| The two tests of how many seats a write goes to | The update's fails if it is slow after 300 or 1,250 ms. But 1,000 ms passed, and so did 1,700 ms for a claim. The original's gap was as wide. Each has one more latency now, and fails on those |
| `TestAOneShotClaimTakesOneRaceAndFiveHandshakes` | None was planted. It differs from the original only by five for two |
| `TestAttackByChargingCopiesToTheSharedRate` | It fails on its mutation, with an update of 450 ms, which the earlier limit of 500 would have let pass |
| `TestOnlyAnUpdateThatNeedsACheckCostsOne` | It fails if a marked update costs a check, or a prompt one does not |

### Later commits

| Change | Verdict |
|---|---|
| c11ea716: the gauge's test also reads the gauge at the end | Stricter, and needed. The mend above had let a true queue pass that showed only for a moment |
| 272d41f5: the tests of `pointers` go through the servers' guard, since `Unpack` is gone | As strict, and now on code that runs. They fail if the guard passes everything on, or only headers |
| 272d41f5: shared setup in tests of the client, the simulator and `custody`, and in the liars | The same steps, sizes and limits. `Records` was only a call of `Entries` |
| 7d612e25: an untagged bundle counts from revision 3 | Stricter. The old demand stays for revision 2, and the liar has one more trick |
| f5d33cf9: a false survey has bare bundles, and comes both first and last | Stricter |
| 0890fa46: a fixture's `prefs.js` has a comment, where it was empty | It follows the rule. An uninstall now removes that file if it would be empty, even if it was empty before. Nothing is lost by that |
| The tests that read documents follow the pages that were split or moved | As strict |
| 936ea304: `TestUpgrade` waits for the end of each gateway that it kills | As strict. The kills come at the same times |
| f16cf67a: the soak checker does not count the repeat of a saved record as its sending | Right. A repeat could make a thief's record pass for one that its owner had sent. Read, and not run, like the next three |
| It times a write as that returns | As strict. The limit is the same, and only the checker's own waits are left out |
| It allows a `Lookup` 10 s, in place of 5, at the one client in four that lacks `Config.Reveal` | **Weaker**, as the changelog's promise is. That covers such a client's lookups of claimed names too, which P38 now says. The other clients keep 5 s |
| Its last check first makes the liars behave, and lists the names of one key | Weaker than the draft that it came from, which kept the liars and listed three keys. So its last reading shows that nothing was lost, and not that it can be read beside liars. Its lookups during the run do show that |

### The tests of 95d457b7 that guarded safety

The same reader listed 169 names that are gone and that the account of the last 300 commits does not cover, and compared them with today's names. It read the 39 that guard rescues, renewals, bills, epochs, requests and stored data, and whose promise might still hold. It did not read the other 130, which by their names test deleted mechanisms, or speed, or have a successor. Most successors it knew only by their names.

Of the 39, 34 have a successor, or tested something that is gone. Four are back as three tests. Those pass on today's code, so they hid nothing.

| Test | Verdict |
|---|---|
| `TestWhichCertificatesThawASlot` | Its successor lacked a certificate that an earlier rescue had given up. With that guard removed, the package's tests passed. It is back, and fails without that guard, or if a certificate is not verified |
| `TestASecondRescueKeepsWhatTheFirstHasFrozen` | Below revision 3, a plan must not take liars' word for a frozen slot. With that guard removed, the package's tests passed. It is back, and fails without it |
| `TestRenewAppointsNoStrangerWhoHasClaimedTheManagersName` and `TestRenewPutsBackNoLineThatIncludesAStrangersPlan` | Their successor had only a name server. `TestALostWriteThatIsSubmittedAgainAppointsNoStranger` fails if the pin of an `$INCLUDE` line is ignored |
| `TestAttackByASecondEndAtTheNumberOfALaterEpoch` | Not restored. It began its later epoch by a rejoin, which no longer ends one. With a change of the rules instead it passed, but also without its guard. `TestAttackByASecondEndForAnOperatorThatHasJustBegun` judges that guard's mutation |

Another model read ec2c7cb0, which has those mends. It only adds demands, with one exception: where a queue must show, the longest reading of a second is easier to meet than the last. The gauge's test now demands both.

## A second reader of the last commits

A model that had written none of these read each change, and planted faults where the table says so. Hardware: 2 of 32 shared vCPUs.

| Change | Verdict |
|---|---|
| ec2c7cb0: the wide judge doubts a date in the future | Stricter. It adds one condition and two lies. The judge's test fails without that condition, or without the comparison of the two readings' lengths |
| ec2c7cb0: one more latency in each test of hedging | Stricter. The old cases stay. The new ones fail if a claim is slow only after 1,700 ms, or an update after 1,000 |
| 608d95ab: three restored tests | They only add. Each fails without its guard: the rescue's number in `Thaws`, the frozen slot in a plan, and the pin of an `$INCLUDE` line |
| 28450c19: the referee counts a commit that travels only in a decision | As strict. It counts only commits that an honest sender has on its disk, as it already did for one that sends shares. Hostile seed 7201083 fails before it and passes after. The mutation "deciding on prepares" is still caught, by that very check |
| 9002f2a1: the aim `clog` also begs for copies | Harder. No move is dropped, and no earlier workload has that aim. Read, and not run |
| f8e18cc2: the primary's hostile test claims its names in format 1 | As strict. The data, the seed and the demands are the same, and the secondaries get more delegations. That an unpinned server in a name of format 2 is left out is the protocol's rule, which `TestADraftedNameServerDoesNotPassToTheNextClaimOfItsName` guards. Read, and not run |
| 323bac81: the soak checker has a plan with draws, in which `ark claim` has three minutes more, and a loser may be shown an older claim | As strict for every earlier plan, since both need `-draws`. The three minutes are what docs/launch.md gives. The second is **a little wider than the promise**: `Claim` may show the winning claim only while its owner still has the name, and the checker accepts any claim. Read, and not run |
| 345b8420: the test of a job has two more steps, of which one is `--raw` | Stricter. It fails if a request's id leaves that flag out |
| 700bddd5, 6eac5f6c, 618c0f82, 5dff1a97 | They only add tests. The last one's fails without its fix |

99eddd7c has the simulator's referee count a winner that it has seen only in a list, if the ledger holds that slot. A second reader, a model, read it and did not run it. It adds only names that were really won, so it is as strict.
