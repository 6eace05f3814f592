# Journal

One page for each decision: the problem, what was tried, the numbers, and what we got wrong. A page tells of the commits that it
names, and every figure from separate machines is older than [the fixes](#the-bugs-of-d98578b). For how things stand now, read [the protocol](../docs/protocol.md) and [the performance](../docs/performance.md).

## Where to start

Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, for the words. Then these tell the story, in order:

1. [third-core](third-core.md): how writes work now, why the design before it lost, and what real machines taught us.
2. [sealing](sealing.md) and [hedged-writes](hedged-writes.md): what a client does to a claim, and where it sends it.
3. [fresh-reads](fresh-reads.md) and [storage](storage.md): how reads work.
4. [model](model.md) and [simulator](simulator.md): how the rules and the code are checked.
5. [missed](missed.md): how an earlier design passed every check, and then fell to a review.
6. [The bugs of d98578b](#the-bugs-of-d98578b): how this one did the same, and what was done about each bug.

**There have been three cores.** The first ended at 9d29f01. In it a client sent each record to all 13 operators, and a *panel* settled races. A page marked † is about that one, or measures only that one.
The second ended at b4d1bb4, and [its pages](#the-second-core) are listed last. Read both kinds as history: most of the tests that they name went with those cores. Other pages from those times describe parts that were kept, though their figures are as old as the commits that they name.

## The design

| | |
|---|---|
| [third-core](third-core.md) | sealed claims, one log to break ties, and updates ahead of it |
| [prior-art](prior-art.md) | the work that we build on, and where we depart from it |
| [ordered-log](ordered-log.md) | the rival: the same registry on one BFT log |
| [sealing](sealing.md) | hiding a claim with a cipher that any five operators open together |
| [split-votes](split-votes.md) † | the panel, which settled races in the first core |
| [batching](batching.md) | one signature and one fsync for many votes |
| [fresh-reads](fresh-reads.md) | proving that an answer is the newest |
| [owning-in-a-browser](owning-in-a-browser.md) | a page that claims through five seats, keeps no key, and can be kept as a file |
| [mirrors-for-crowds](mirrors-for-crowds.md) | a full server, certified mirrors, and writing from a browser |
| [finding-relays](finding-relays.md) | how a client with only the genesis file stays off an operator's link |
| [operator-check](operator-check.md) | measuring a stranger's machine and links, beside a live registry |
| [storage](storage.md) | a log of pages, against Pebble |
| [formats](formats.md) | files and messages that can change after a genesis |
| [catch-up](catch-up.md) | fetching that log from peers that may lie |
| [rescue](rescue.md) | restarting after five lost disks, and what that may give up |
| [retired-keys](retired-keys.md) | why a certificate can go out of date |
| [genesis-id](genesis-id.md) | one id for the whole genesis file, imports included |
| [hedged-writes](hedged-writes.md) | which seat a client writes to, and how it finds out that one is lying |
| [dns](dns.md) | ordinary resolvers, answered from fresh proofs |
| [dynamic-updates](dynamic-updates.md) | editing a name with DNS tools, and applying each update once |
| [acme-clients](acme-clients.md) | the two steps of an ACME client that failed here, and their cures |
| [cli](cli.md) | writes that can be run again, one set of rules for them, and slips that cost a name |
| [packaging](packaging.md) | releases, what running them found, and the test of a rolling upgrade |

## Speed

| | |
|---|---|
| [benchmark](benchmark.md) | measuring without flattering |
| [packets](packets.md) | real TCP beneath the benchmark, one supervisor, and one history for both checkers |
| [links](links.md) | what TCP does to a sudden rush, QUIC against it, and a notice in the hello |
| [crowds](crowds.md) † | thousands of clients that share nothing, and the outage that they cause |
| [baseline](baseline.md) † | where the first working version stood |
| [before-the-redesign](before-the-redesign.md) † | the one commit that the redesign is measured against, its reports, and overload over packets |
| [bottlenecks](bottlenecks.md) † | what limited it, one after another |
| [lookup-tail](lookup-tail.md) | why one lookup in a hundred was late: a cold connection, and the ninth statement |
| [cost-of-a-lookup](cost-of-a-lookup.md) | what 300,000 lookups a second put on an operator's link: prefixes, upstream mirrors, and readers who strayed |
| [cost-of-a-crowd](cost-of-a-crowd.md) | signatures, handshakes, and keeping readers from starving an operator |
| [overload](overload.md) † | slowing down instead of stopping |
| [hostile-clients](hostile-clients.md) | floods, and what bounds them |
| [separate-machines](separate-machines.md) † | scale, power cuts and replacement, with a machine for each operator |
| [overload-and-the-road](overload-and-the-road.md) | why the third core collapsed under overload, a dead leader and the crowd, what cured most of that, and what is still wrong |
| [forty-million-names](forty-million-names.md) | what the target's names take at rest |
| [at-rest](at-rest.md) | why an idle registry took a whole core, and how it came to take a sixth |
| [deaf-operator](deaf-operator.md) | why operators that seemed live gave no status on separate machines |

## Checking

| | |
|---|---|
| [model](model.md) | the rules, searched exhaustively |
| [vectors](vectors.md) | taking each rule out of the verifiers |
| [second-verifier](second-verifier.md) | a verifier written from the protocol alone, and where it had to guess |
| [simulator](simulator.md) | the code, under a seeded adversary, and [the same for the second core](simulator-of-the-second-core.md) |
| [liars](liars.md) | liars that lie in every role |
| [third-liars](third-liars.md) | the liars that were written to beat the third core, and what they achieve |
| [review-of-the-third-core](review-of-the-third-core.md) | an independent attack on the sealing and the core: seven cures, what held, and what is open |
| [review-of-the-road](review-of-the-road.md) | an independent attack on the shared road, the change of view and the client's restraint: seven cures, what did not work, and what is open |
| [determined-liars](determined-liars.md) | liars that mean to win, and a mob: the baseline under attack |
| [independent-check](independent-check.md) † | the promises, checked from the outside |
| [final-check](final-check.md) † | that check again, on the first protocol, with power cuts |
| [fault-check-third-core](fault-check-third-core.md) | the same on the third core, with faults that aim at the leader, and three slow recoveries |
| [fault-check-of-the-road](fault-check-of-the-road.md) | the same with relays, rest and overload: two broken promises of progress, and a fault of the lab |
| [wide-check](wide-check.md) | every promise, checked on real processes while the bugs of d98578b were being fixed |
| [attacks-on-the-fixes](attacks-on-the-fixes.md) | what independent attackers found in those fixes, round by round |
| [testers](testers.md) | what testers found on the real system, and what they ran |
| [bugs](bugs.md) | what was wrong in the earlier builds, and what found it |
| [missed](missed.md) | why all of those checks missed what a review then found |
| [read-through](read-through.md) | reading the code as a newcomer would: what that found, and what it left |
| [changed-tests](changed-tests.md) | each test that was changed after it failed, and a second opinion on it |
| [steady](steady.md) | flaky tests, the faults behind them, a registry on a simulated clock, and convicting two-faced batches for certain |

## The bugs of d98578b

An independent review of d98578b reproduced 86 bugs, and more were found while those were being fixed. Each page says who found its bug, if that is recorded, how it showed, what caused it, how it is fixed, what that cost, and what is left.
The worst come first in each part. Those that are still open are among the README's [known issues](../docs/known-issues.md).

### Lost writes and wrong answers

| | |
|---|---|
| [seated-but-misled](bugs/seated-but-misled.md) | Nine keys that were all still seated gave a name two certificates |
| [second-end-on-a-bad-page](bugs/second-end-on-a-bad-page.md) | One retired key and one rotten page gave a name two certificates |
| [laggards-ledger](bugs/laggards-ledger.md) | Five seated signers passed for proof that a checkpoint is true. **Part of it is open** |
| [js-name-unchecked](bugs/js-name-unchecked.md) | A lying gateway could prove to the JavaScript client that a misspelt name was free |
| [newcomers-log](bugs/newcomers-log.md) | A rescue counted a newcomer among the five logs, and went back to an old checkpoint |
| [two-logs](bugs/two-logs.md) | One retired key had four honest operators contradict themselves, and give up their memory |
| [revived-mark](bugs/revived-mark.md) | Four liars could get two certificates for one slot |
| [old-disks](bugs/old-disks.md) | An old disk voted and answered before it had caught up |
| [five-old-disks](bugs/five-old-disks.md) | Five restored disks forked the registry |
| [idle-start](bugs/idle-start.md) | A start that wrote nothing excused a frame that went blank |
| [last-frame-of-a-term](bugs/last-frame-of-a-term.md) | An endorsement was trimmed too soon, and a stale record passed for fresh |
| [outgoing-operator](bugs/outgoing-operator.md) | An honest outgoing operator helped liars to pass off a stale record |
| [key-seated-again](bugs/key-seated-again.md) | A key that got its seat back spoke for what its stand-in had endorsed |
| [signing-after-a-failure](bugs/signing-after-a-failure.md) | After a failed read, an honest operator signed a false list of winners |
| [peers-disk](bugs/peers-disk.md) | An operator on a copy of a peer's directory voted at once |
| [second-process](bugs/second-process.md) | Following the guide made one key run twice |
| [rescue-symlink](bugs/rescue-symlink.md) | A liar's copy of a ledger overwrote the planner's files |
| [mirror-rescue](bugs/mirror-rescue.md) | A rescue was planned from checkpoint 0, and said that it gave up nothing |
| [rescue-unsurveyed-change](bugs/rescue-unsurveyed-change.md) | A rescue gave up a saved change of roster that a survivor could prove |
| [rescue-outgoing-survey](bugs/rescue-outgoing-survey.md) | A rescue refused the survey of an outgoing operator |
| [survey-from-before-a-rescue](bugs/survey-from-before-a-rescue.md) | A second rescue brought back what the first had given up, and could lose a later write for it |
| [handed-in-and-ignored](bugs/handed-in-and-ignored.md) | A rescue ignored saved lookups, and certificates that did not verify, in silence |
| [primary-empty-zone](bugs/primary-empty-zone.md) | One operator's checkpoint 0 made an empty zone, and a clean audit |
| [empty-disk-answers](bugs/empty-disk-answers.md) | A server with an empty disk said that no name had ever been claimed |
| [old-mirror-answers](bugs/old-mirror-answers.md) | A server on an old disk answered before it had caught up |
| [newer-unicode](bugs/newer-unicode.md) | Older tables of Unicode denied names that exist |
| [retry-applied-twice](bugs/retry-applied-twice.md) | A retry applied a change twice, and erased another write |
| [page-false-refusal](bugs/page-false-refusal.md) | The page said "Nothing was written" of a transfer that was then certified |
| [shared-called-yours](bugs/shared-called-yours.md) | A name that a stranger could take alone was called yours |
| [repeated-claim-exit](bugs/repeated-claim-exit.md) | A repeated claim that was saved exited with "nothing was changed" |
| [refusal-not-durable](bugs/refusal-not-durable.md) | A power cut could bring back a write that was reported as unwritten |
| [page-rewrites-bytes](bugs/page-rewrites-bytes.md) | An edit in the page changed lines that were not touched |
| [page](bugs/page.md) | The page called imported histories forged, and could be made to forget changes of roster |
| [status-after-power-cut](bugs/status-after-power-cut.md) | The first call after a power cut failed at every operator |
| [status-between-keys](bugs/status-between-keys.md) | `ark status` called live operators unreachable during a change of key |

### Retired keys

These need keys that have left the roster and are in the attacker's hands.

| | |
|---|---|
| [five-seated-signers](bugs/five-seated-signers.md) | Retired keys and one lost disk made every operator take a forged ledger |
| [deceived-in-turn](bugs/deceived-in-turn.md) | What wiped operators signed, one after another, added up to a certificate for a theft |
| [forged-grant](bugs/forged-grant.md) | Retired keys could forge the grant by which an operator rejoins |
| [grafted-rescue](bugs/grafted-rescue.md) | A forged rescue fitted into the true chain of rosters |
| [forged-zone](bugs/forged-zone.md) | A zone was made from a ledger that retired keys had forged |
| [rival-change](bugs/rival-change.md) | One message pinned a new reader to an old roster for good |
| [forged-mirror](bugs/forged-mirror.md) | A mirror kept a ledger that retired keys had forged |
| [sealed-for-an-old-roster](bugs/sealed-for-an-old-roster.md) | A new client sealed its claim for a roster that had been replaced |
| [killed-gateway-forgets-roster](bugs/killed-gateway-forgets-roster.md) | A gateway that was killed forgot the changes of roster |
| [framed](bugs/framed.md) | An honest operator was convicted after losing its disk |

### Halts, freezes and lock-outs

| | |
|---|---|
| [lost-complaint](bugs/lost-complaint.md) | With no liar, a dead leader was never replaced |
| [snapshot-bait](bugs/snapshot-bait.md) | Four liars could halt all claims with one repeated message |
| [runaway-log](bugs/runaway-log.md) | While one operator was down, liars could fill every other's disk and memory |
| [long-log](bugs/long-log.md) | After a long time without checkpoints, the registry stayed halted |
| [shunning](bugs/shunning.md) | Four liars within their lanes made claims slower without bound |
| [all-keys-changed](bugs/all-keys-changed.md) | Once every operator had a new key, the genesis file led nowhere |
| [mob-starves-catch-up](bugs/mob-starves-catch-up.md) | A mob that asked for pages kept an operator from coming back |
| [unicode-slip](bugs/unicode-slip.md) | A typo in a change of rules stopped every operator for good |
| [unicode-crash-loop](bugs/unicode-crash-loop.md) | After a change of Unicode, an operator with an older disk exited at every start |
| [stranded-shard](bugs/stranded-shard.md) | Changes of roster could stop a shard for good |
| [eight-replacements](bugs/eight-replacements.md) | An operator that was away through eight replacements waited for ever |
| [stalled-races](bugs/stalled-races.md) | Four near liars kept a client from every honest seat |
| [refusing-in-turn](bugs/refusing-in-turn.md) | Mirrors kept one name unreadable by refusing it in turn |
| [history-withheld](bugs/history-withheld.md) | Three mirrors kept a history unreadable |
| [lonely-relays](bugs/lonely-relays.md) | Relays that could prove nothing kept a client from the operators |
| [short-deadline](bugs/short-deadline.md) | Bad servers kept a reader from the honest operators |
| [stale-between-keys](bugs/stale-between-keys.md) | Nothing could be read in an outage that followed a change of key |
| [dead-links](bugs/dead-links.md) | A partition went on for half a minute after it had healed |
| [unreadable-sector](bugs/unreadable-sector.md) | One unreadable sector stopped every start |
| [rot-in-every-ledger](bugs/rot-in-every-ledger.md) | One bad byte in each ledger ended the registry |
| [full-disk-after-damage](bugs/full-disk-after-damage.md) | Repair needed room for a second ledger |
| [interrupted-rejoin](bugs/interrupted-rejoin.md) | An operator that was killed as it rejoined waited for up to a minute |
| [pending-blocks-name](bugs/pending-blocks-name.md) | One pending record blocked every later write to a name |
| [moved-seat-counted](bugs/moved-seat-counted.md) | A change was accepted that left too few operators |
| [no-restart-after-panic](bugs/no-restart-after-panic.md) | systemd would not restart a service that had panicked |
| [log-gone](bugs/log-gone.md) | A server died when the reader of its log went away |
| [one-shard-twice](bugs/one-shard-twice.md) | A copied file ran one shard twice, and another not at all |
| [blind-mirror](bugs/blind-mirror.md) | A mirror that could prove nothing said that it was ready |
| [container](bugs/container.md) | The image had no version, and no temporary directory |
| [dead-fork-pins-the-log](bugs/dead-fork-pins-the-log.md) | Votes for an abandoned chain kept the write-ahead log from being trimmed |

### Leaks and exhaustion

| | |
|---|---|
| [saved-guesses](bugs/saved-guesses.md) | One lying seat could try a whole dictionary on a sealed claim |
| [list-leaks-claim](bugs/list-leaks-claim.md) | `ark list` gave away the name of a claim that had no place yet |
| [history-walk](bugs/history-walk.md) | One address could take ten cores of every operator with requests for history |
| [unencodable-version](bugs/unencodable-version.md) | One URL closed all of a gateway's connections |
| [unread-replies](bugs/unread-replies.md) | Replies that nobody read took a gigabyte of a mirror |
| [history-reflection](bugs/history-reflection.md) | One request to a gateway drew 85 MB from the operators |
| [gateway-forgeries](bugs/gateway-forgeries.md) | One stranger's forgeries shut a gateway out of every seat |
| [leader-report-rate](bugs/leader-report-rate.md) | A lying leader could make each operator hold 400 MiB |
| [signature-flood](bugs/signature-flood.md) | One liar could spend six cores of every operator on signatures |
| [invented-prefixes](bugs/invented-prefixes.md) | Made-up hashes kept a mirror from showing updated names |
| [costly-zone-data](bugs/costly-zone-data.md) | Four kilobytes of zone data took 70 ms to parse |
| [watch-burst](bugs/watch-burst.md) | A stranger could stop an operator's loop for 300 ms at will |
| [descriptors](bugs/descriptors.md) | A mirror's two listeners took all of its files |
| [local-proxy](bugs/local-proxy.md) | Behind a proxy on its own machine, a mirror limited no HTTP caller |
| [warrant-url](bugs/warrant-url.md) | A lying seat could aim owners' browsers at any address |
| [page-forged-warrants](bugs/page-forged-warrants.md) | One liar froze the page for half a minute |

### Collapse

| | |
|---|---|
| [starved-operator](bugs/starved-operator.md) | One operator that was short of processor stopped all claims |
| [slow-link](bugs/slow-link.md) | One slow link deposed honest leaders, and an overload was slow to clear |
| [inherited-patience](bugs/inherited-patience.md) | Four bad leaders could stop claims for 45 s |
| [updates-in-a-standstill](bugs/updates-in-a-standstill.md) | Updates stopped 9 s after the log did |

### Found while fixing

Some of these were faults of a first fix, and were never in d98578b.

| | |
|---|---|
| [same-version-as-a-rescue](bugs/same-version-as-a-rescue.md) | What a rescue gave up still verified, if a lost change had had its version |
| [handover-to-a-rescue](bugs/handover-to-a-rescue.md) | An operator took part under a rescue's roster from a checkpoint of before it |
| [log-lost-while-running](bugs/log-lost-while-running.md) | An operator resumed from a log that had lost its end |
| [other-shards-log](bugs/other-shards-log.md) | An operator took another shard's write-ahead log for its own memory |
| [rescue-forged-chain](bugs/rescue-forged-chain.md) | Retired keys could deceive a rescue's plan |
| [survey-emptied](bugs/survey-emptied.md) | One damaged frame emptied a survey |
| [judged-too-soon](bugs/judged-too-soon.md) | The Go client kept what retired keys had told it |
| [claim-on-an-old-release](bugs/claim-on-an-old-release.md) | A claim could be called saved on a release that retired keys had shown |
| [fork-after-a-rescue](bugs/fork-after-a-rescue.md) | The Go client kept to a forged branch that began just after a rescue |
| [cached-across-a-fork](bugs/cached-across-a-fork.md) | A DNS gateway answered from its cache after it had seen a fork |
| [stale-from-relays-only](bugs/stale-from-relays-only.md) | A stale lookup never asked an operator that had relays |
| [stale-cut-short](bugs/stale-cut-short.md) | One liar could cut a stale lookup short |
| [watch-across-rescue](bugs/watch-across-rescue.md) | `ark watch` was silent across a rescue |
| [old-requests](bugs/old-requests.md) | Liars could use old requests to rejoin to take five operators' memory |
| [endless-epochs](bugs/endless-epochs.md) | Four liars could stop all writes by ending one epoch after another |
| [baited-out-of-every-epoch](bugs/baited-out-of-every-epoch.md) | Four liars could stop all claims by keeping one operator out of every epoch |
| [sector-in-every-ledger](bugs/sector-in-every-ledger.md) | A bad sector in each ledger ended the registry |
| [page-in-another-place](bugs/page-in-another-place.md) | A page in another's place, in every ledger, was not mended |
| [apply-over-itself](bugs/apply-over-itself.md) | `ark rescue apply` gave up its own pages, and then blamed the copy |
| [late-replies-counted](bugs/late-replies-counted.md) | Late replies to one download counted for the next |
| [slips-in-a-roster](bugs/slips-in-a-roster.md) | Other slips in a change of roster could stop the registry |
| [apply-halts-again](bugs/apply-halts-again.md) | A wrong `--ledger` left an operator halted, and `apply` then refused it |
| [siege](bugs/siege.md) | The siege, on one machine |
| [feigned-promptness](bugs/feigned-promptness.md) | Liars could feign a quick network, and so stall a slow one |
| [deceived-above-a-rescue](bugs/deceived-above-a-rescue.md) | An operator that was deceived above a rescue did not return |
| [outgoing-never-retires](bugs/outgoing-never-retires.md) | An outgoing operator could wait for ever to be told that it was done |
| [retired-at-the-wrong-time](bugs/retired-at-the-wrong-time.md) | An operator could come out of retirement, or stay in it while it was needed |
| [wrong-operator-replaced](bugs/wrong-operator-replaced.md) | `--replace` could pick another operator than the one that was named |
| [forged-claims](bugs/forged-claims.md) | Eight forgers kept an honest claim from any outcome |
| [shed-for-good](bugs/shed-for-good.md) | Four liars and one full seat had every write shed |
| [mob-on-a-narrow-window](bugs/mob-on-a-narrow-window.md) | A small mob could shut the desks while their windows were narrow |
| [start-clears-6-gib](bugs/start-clears-6-gib.md) | A start could touch 6 GiB of memory |
| [recap-floods-the-leader](bugs/recap-floods-the-leader.md) | A leader that reconnected was sent the whole backlog by everyone |
| [dns-unlimited](bugs/dns-unlimited.md) | A DNS gateway had no limit for a source that showed its address |
| [shared-dns-budget](bugs/shared-dns-budget.md) | One network could spend the DNS budget that all strangers share |
| [gateway-places](bugs/gateway-places.md) | A few callers could hold all of a gateway's places, or draw a whole history |
| [large-replies](bugs/large-replies.md) | Large records and pages cost no more than small ones |
| [private-glue](bugs/private-glue.md) | An owner could aim the resolver at its own network |
| [python-old-version](bugs/python-old-version.md) | The Python verifier could talk to no server |
| [status-asks-once](bugs/status-asks-once.md) | One stall made a healthy registry look dead |
| [repeated-add-lost](bugs/repeated-add-lost.md) | A repeated `ark add` whose record had lost was not made again |
| [halted-again](bugs/halted-again.md) | After a repeated halt, `apply` and `run` each pointed to the other |
| [at-after-sleep](bugs/at-after-sleep.md) | `ark claim --at` was late by as long as the machine was suspended |
| [at-clock-set-back](bugs/at-clock-set-back.md) | `ark claim --at` gave up before the stroke if the clock was set back |
| [operator-name-taken](bugs/operator-name-taken.md) | `ark roster propose` accepted a newcomer with another seat's name |
| [fat-stick](bugs/fat-stick.md) | No new file could be written to a FAT stick |
| [untrue-lines](bugs/untrue-lines.md) | Lines of the operator's guide were untrue |
| [test-page-by-chance](bugs/test-page-by-chance.md) | `TestPage` could fail by chance |

### Found in later rounds

Most of these came of [attacks on the fixes](attacks-on-the-fixes.md), and some were faults of a cure.

| | |
|---|---|
| [past-the-keep](bugs/past-the-keep.md) | Four old directories that the machine could have recognised, and did not |
| [other-registrys-log](bugs/other-registrys-log.md) | An operator took another registry's write-ahead log for its own memory |
| [refusing-after-a-failure](bugs/refusing-after-a-failure.md) | After a failed read, an honest operator refused for good a claim that had won |
| [forgery-counts-as-seen](bugs/forgery-counts-as-seen.md) | A version that retired keys had made up went on counting as seen |
| [recall-refused](bugs/recall-refused.md) | The HTTP API could call a saved update refused |
| [claim-on-retired-keys](bugs/claim-on-retired-keys.md) | The JavaScript client could call a claim saved on a certificate that it knew to be retired |
| [cached-across-a-suspension](bugs/cached-across-a-suspension.md) | A DNS gateway answered from its cache after the machine had slept |
| [framed-on-a-forged-chain](bugs/framed-on-a-forged-chain.md) | What an operator signed on a forged chain of rosters convicted it on the true one |
| [framed-with-its-own-vote](bugs/framed-with-its-own-vote.md) | An honest operator was convicted with the help of its own vote |
| [twin-of-a-rescue](bugs/twin-of-a-rescue.md) | A twin of a true rescue got an honest operator convicted |
| [padded-change](bugs/padded-change.md) | Retired keys could pad a true change of roster, for good |
| [checkpoint-in-every-ledger](bugs/checkpoint-in-every-ledger.md) | One bad byte in each operator's checkpoint stopped the registry until a rescue |
| [five-snapshots](bugs/five-snapshots.md) | Five machines that go back to snapshots at once still fork the registry. **Open** |
| [favoured-mob](bugs/favoured-mob.md) | Liars and a mob can keep honest claims out after one operator has paused. **Open** for a mob that makes most of a rush |
| [scorning-liars](bugs/scorning-liars.md) | A rush collapsed for good beside liars who marked nothing good |
| [trickled-pages](bugs/trickled-pages.md) | Liars could dole out the whole ledger to an operator that was catching up |
| [one-bait-after-another](bugs/one-bait-after-another.md) | Liars could keep an operator behind with one bait after another |
| [slow-servers-in-turn](bugs/slow-servers-in-turn.md) | Four liars could take turns to keep one page, for up to 80 s |
| [earlier-servers-counted](bugs/earlier-servers-counted.md) | A bait could hold an operator for 20 s, and not 10 |
| [newer-than-the-pulses](bugs/newer-than-the-pulses.md) | A newcomer could take every checkpoint for bait |
| [displaced-claims](bugs/displaced-claims.md) | A mob could keep every larger claim out, and one liar could let a mob keep out any |
| [lulled-in-a-standstill](bugs/lulled-in-a-standstill.md) | Liars could hold up a chosen update for as long as the log stood still |
| [next-version-in-a-standstill](bugs/next-version-in-a-standstill.md) | Liars can make a name's next update wait for the log. **Open** |
| [pinned-by-a-release](bugs/pinned-by-a-release.md) | One liar could make the write-ahead logs of others grow without end |
| [resuming-for-ever](bugs/resuming-for-ever.md) | An operator that only ever resumed never trimmed its write-ahead log |
| [endless-confession](bugs/endless-confession.md) | A liar could keep every operator busy with evidence against itself |
| [uncharged-answers](bugs/uncharged-answers.md) | A DNS answer that was too large to send cost its asker nothing |
| [compressed-answers](bugs/compressed-answers.md) | Long names made a DNS answer costly, and compression made it cheap |
| [unread-dns-replies](bugs/unread-dns-replies.md) | Replies that nobody read could take gigabytes of a DNS gateway |
| [oversized-buffers](bugs/oversized-buffers.md) | A small DNS reply that waited to be read held a large buffer |
| [stream-of-false-changes](bugs/stream-of-false-changes.md) | One server could take a core of every Go client that was connected to it |
| [withheld-outcomes](bugs/withheld-outcomes.md) | One seat could make each of a client's writes take two seconds |
| [dialling-for-a-proof](bugs/dialling-for-a-proof.md) | New clients that waited for a proof of the roster made those proofs slower |
| [other-command-called-saved](bugs/other-command-called-saved.md) | A new command was taken for a repetition, and called saved |
| [rescue-past-unreadable-checkpoints](bugs/rescue-past-unreadable-checkpoints.md) | A rescue silently gave up writes that every operator still had |
| [updates-lost-disk](bugs/updates-lost-disk.md) | `ark updates` on an empty or old disk applied an update twice |
| [comment-lost-with-a-ttl](bugs/comment-lost-with-a-ttl.md) | A dynamic update dropped the comment on another record's line |
| [retired-too-soon](bugs/retired-too-soon.md) | The runbook's change of key could halt a shard |
| [edit-applied-twice](bugs/edit-applied-twice.md) | A scripted `ark edit` that was run again made its change twice |
| [going-back](bugs/going-back.md) | Going back to d98578b could stop the registry, then or at the next upgrade |
| [hanging-up-on-the-truth](bugs/hanging-up-on-the-truth.md) | An operator with a rival change hung up on the peers that could correct it |
| [apply-crash-called-restore](bugs/apply-crash-called-restore.md) | A crash in `ark rescue apply` was taken for a restore |
| [prepared-called-restored](bugs/prepared-called-restored.md) | A directory that was prepared for a new key was called a restored copy, and a handover halted the shard |
| [serial-reused](bugs/serial-reused.md) | Two zones had one serial, and a secondary stayed wrong |
| [claim-repeated](bugs/claim-repeated.md) | A repeated claim took back a released name, or was called lost |
| [capital-sharp-s](bugs/capital-sharp-s.md) | The page and the command took one spelling for two names |
| [partial-zone-file](bugs/partial-zone-file.md) | A killed `ark zone --out` left part of a zone |
| [watch-skipped-versions](bugs/watch-skipped-versions.md) | `ark watch` never went back for the versions that it had skipped |
| [forged-under-a-rival](bugs/forged-under-a-rival.md) | An operator that was deceived under a rival change never returned |
| [failure-taken-for-a-stop](bugs/failure-taken-for-a-stop.md) | A server that failed could exit as if it had been told to stop |
| [shortened-wait](bugs/shortened-wait.md) | Shortening the wait to rejoin made it longer |
| [second-import](bugs/second-import.md) | A second import silently took the place of the first |
| [apply-under-another-change](bugs/apply-under-another-change.md) | `ark rescue apply` called an operator's rosters those of another registry |
| [audit-ignores-rosters](bugs/audit-ignores-rosters.md) | `ark audit` could not audit a directory of a later roster while the registry was down |
| [two-ends](bugs/two-ends.md) | An outgoing key can end its epoch a second time, and the new roster then certify a theft. **Half of it is open** |
| [lone-rival](bugs/lone-rival.md) | One retired key could pin a reader to a rival of the newest change of roster |
| [framed-laggards](bugs/framed-laggards.md) | One retired key could get operators convicted that had only been cut off |
| [misled-laggards](bugs/misled-laggards.md) | Four operators that one retired key had misled did not return |
| [dropped-replacement](bugs/dropped-replacement.md) | They still do not, if they have certified a replacement that was signed and dropped. **Open** |
| [leaving-a-rival](bugs/leaving-a-rival.md) | An operator that is killed as it gives up a rival roster loses its memory, and after two rivals it stays out. **Open** |
| [trimmed-between-leaps](bugs/trimmed-between-leaps.md) | A log that lost its end after two leaps passed for a whole memory |
| [statement-hid-new-fields](bugs/statement-hid-new-fields.md) | An optional field in a statement broke the rehearsal of a rolling upgrade |
| [one-block-for-each-recap](bugs/one-block-for-each-recap.md) | An operator that had fallen behind drew one block for each recap |
| [shorter-checkpoint](bugs/shorter-checkpoint.md) | A deceived operator stopped when it was shown a later checkpoint with fewer pages |
| [repeated-leaps](bugs/repeated-leaps.md) | A deceived operator stored the same false pages again and again |
| [asked-once](bugs/asked-once.md) | Four liars could stop a shard for good with one bundle |
| [fifth-holder](bugs/fifth-holder.md) | Around a change of key, laggards took the only checkpoint that there was for bait |
| [saved-claim-called-lost](bugs/saved-claim-called-lost.md) | A paused claim that was saved exited with the code for "lost" |
| [challenge-replayed](bugs/challenge-replayed.md) | A lookup with a challenge called a replayed answer fresh |
| [import-origin-twice](bugs/import-origin-twice.md) | An import applied an `$ORIGIN` with no final dot twice |
| [old-peers](bugs/old-peers.md) | An operator that was waiting to vote kept the old keys for its peers after a rescue |
| [unstamped-backups](bugs/unstamped-backups.md) | Backups from before the first start of this build could fork the registry |
| [salvage-stops-at-a-header](bugs/salvage-stops-at-a-header.md) | A rescue lost the writes beyond one bad bit in a page's length |
| [empty-rosters](bugs/empty-rosters.md) | One bad bit in a file of no rosters stopped an operator at every start |
| [false-tree](bugs/false-tree.md) | A forged checkpoint with a false tree of names stopped a deceived operator |
| [nine-empty-disks](bugs/nine-empty-disks.md) | Nine operators with empty disks vouched that no name had ever been claimed |
| [old-copy-in-a-rescue](bugs/old-copy-in-a-rescue.md) | A ledger from before an earlier rescue made a plan give up a saved claim |
| [retired-with-a-seat](bugs/retired-with-a-seat.md) | A retired operator whose key was given another seat stayed retired |
| [slow-disk-never-returns](bugs/slow-disk-never-returns.md) | A wiped operator with a very slow disk never asked to be let back in |
| [slow-disk-stays-behind](bugs/slow-disk-stays-behind.md) | It still does not catch up with a busy shard that has no need of it. **Open** |
| [history-on-a-slow-link](bugs/history-on-a-slow-link.md) | Over a slow link a history could never be read, nor a released name claimed |
| [long-chain-on-a-slow-link](bugs/long-chain-on-a-slow-link.md) | A long chain of rosters on a slow link has lookups refused. **Open** |
| [unread-after-a-restart](bugs/unread-after-a-restart.md) | After one restart, liars can keep a name from being read for some seconds. **Open** |
| [saved-into-a-closed-pipe](bugs/saved-into-a-closed-pipe.md) | After `ark add \| head -1`, the same command said "Saved" and wrote nothing |
| [repeated-or-new](bugs/repeated-or-new.md) | A client cannot always tell a repeated write from a new one. **Open** |
| [repeated-from](bugs/repeated-from.md) | A saved change with `--from` was called lost when it was run again |
| [orphan-repeated](bugs/orphan-repeated.md) | A write that followed one which a rescue gave up had an unknown outcome for ever |
| [audit-warning-not-in-json](bugs/audit-warning-not-in-json.md) | `ark audit --json` left out that its rosters might be forged |
| [made-up-theft](bugs/made-up-theft.md) | One liar could have a rescue's plan list any slot as it would a theft |
| [unreadable-update](bugs/unreadable-update.md) | A dynamic update that could not be read was answered as a query, and not logged |
| [stale-rival-pulse](bugs/stale-rival-pulse.md) | A laggard that left a rival roster lost its memory to a pulse in its queue |
| [js-saved-called-lost](bugs/js-saved-called-lost.md) | The JavaScript library called a write lost that it had saved |
| [same-number-end](bugs/same-number-end.md) | A second end with the number of the true one got four honest operators convicted |
| [drafted-twin](bugs/drafted-twin.md) | `ark submit` called a claim saved on the strength of an old one |
| [page-forgets-the-unknown](bugs/page-forgets-the-unknown.md) | The page forgot two writes whose outcome was not known |
| [add-passed-over](bugs/add-passed-over.md) | `ark add` passed over a TTL, and a part of a text, in silence |
| [never-shown](bugs/never-shown.md) | Misled laggards whose numbers looked ordinary were never shown the truth |
| [import-later-origin](bugs/import-later-origin.md) | An import took a later `$ORIGIN` for the domain of the whole file |
| [page-resend-undoes-release](bugs/page-resend-undoes-release.md) | The page's "Send it again" undid a release |
| [root-replaces-a-lock](bugs/root-replaces-a-lock.md) | A command that ran as root could replace a directory that another had locked |
| [whole-chain-announced](bugs/whole-chain-announced.md) | A client announced a change of roster with the whole chain |
| [there-and-back](bugs/there-and-back.md) | An operator that was led to a rival roster and back forgot its votes |
| [js-claim-called-refused](bugs/js-claim-called-refused.md) | A JavaScript claim that had left could be called refused |
| [old-pulse](bugs/old-pulse.md) | Two new fields kept this build from taking turns with the one before |
| [rotten-forgery](bugs/rotten-forgery.md) | A misled operator with a damaged ledger did not return |
| [silent-gathering](bugs/silent-gathering.md) | An operator that waited for its peers at a handover logged nothing |
| [python-not-ready](bugs/python-not-ready.md) | The Python verifier gave up on servers that were not yet ready |
| [crash-in-a-handover](bugs/crash-in-a-handover.md) | One crash kept an outgoing key from retiring, while the shard waited for its successor |
| [handover-under-a-rival](bugs/handover-under-a-rival.md) | A handover that was signed under a rival roster kept four operators out for good |
| [python-addresses](bugs/python-addresses.md) | One bad address crashed the Python verifier, and it did not follow operators that had moved |
| [held-updates-unbounded](bugs/held-updates-unbounded.md) | One narrow secret made `ark updates` take gigabytes |
| [home-roster-goes-back](bugs/home-roster-goes-back.md) | A paused command took its home back to an older roster |
| [slow-claim](bugs/slow-claim.md) | A slow claim undid a release, or was called lost |
| [root-locks-owner-out](bugs/root-locks-owner-out.md) | A gateway that ran as root locked a home's owner out |
| [note-gone-before-told](bugs/note-gone-before-told.md) | A command that was killed as it told of its earlier run let the next make the change again |
| [tabs-roster-goes-back](bugs/tabs-roster-goes-back.md) | One tab of the page could erase the roster that another had stored |
| [apply-under-two-changes](bugs/apply-under-two-changes.md) | `ark rescue apply` gave no way out to an operator under two changes that were given up |
| [random-plan](bugs/random-plan.md) | The same files gave different plans of a rescue, and a liar's page could outrank a true one |
| [laggards-in-a-rescue](bugs/laggards-in-a-rescue.md) | A rescue gave a saved name to a thief, unlisted, on the word of a retired key and misled laggards |
| [moved-too-soon](bugs/moved-too-soon.md) | A change of address halted the registry with nine honest operators up |
| [resumed-update-overtaken](bugs/resumed-update-overtaken.md) | A resumed update said "Saved", and not that others had written since |
| [another-log-in-place](bugs/another-log-in-place.md) | A backup that was copied into the log of an empty start could fork the registry |
| [pointer-bomb](bugs/pointer-bomb.md) | A stranger's compression pointers took gigabytes on every DNS port |
| [costly-replies](bugs/costly-replies.md) | One reply from an owner's server cost the resolver 14 s of processor, or hundreds of megabytes |
| [replies-add-up](bugs/replies-add-up.md) | Replies that were each within their bounds took the resolver to gigabytes |
| [honest-replies-altered](bugs/honest-replies-altered.md) | The resolver dropped backslashes from URI and CAA records, and refused a few honest answers |
| [early-update-copied](bugs/early-update-copied.md) | An update that was refused as far too early was applied when somebody sent a copy |
| [edited-claim-called-lost](bugs/edited-claim-called-lost.md) | A saved claim exited with 3 when it was run again after an edit from the same home |
| [records-served-altered](bugs/records-served-altered.md) | Three rare kinds of record were saved, and served otherwise than they were written |
| [upgrade-called-off](bugs/upgrade-called-off.md) | An upgrade that was called off stopped the registry at the next one |
| [import-over-pages](bugs/import-over-pages.md) | An import overwrote pages that had lost their checkpoint |
| [empty-called-up-to-date](bugs/empty-called-up-to-date.md) | `ark status` called operators without ledgers up to date |
| [pages-cut-while-open](bugs/pages-cut-while-open.md) | A server exited when its file of pages was cut short while it ran |
| [spoiled-opening](bugs/spoiled-opening.md) | Stray bytes in the file `opening` kept an operator from starting |
| [one-owner-fills-the-wants](bugs/one-owner-fills-the-wants.md) | One owner could keep a mirror from showing names that had just been updated |
| [ttl-not-served](bugs/ttl-not-served.md) | `ark add` saved a TTL that was not served |
| [pending-forgotten-on-a-full-disk](bugs/pending-forgotten-on-a-full-disk.md) | On a full disk a command forgot another's pending write, which was then made twice |
| [given-up-write-hidden](bugs/given-up-write-hidden.md) | After a rescue the owner's commands hid a write that was given up, or called it saved |
| [new-epoch-is-no-sign](bugs/new-epoch-is-no-sign.md) | The runbook had an outgoing key stopped too soon, which halted the shard |
| [draft-saved-after-a-rescue](bugs/draft-saved-after-a-rescue.md) | `ark submit` called a claim saved that it knew a rescue to have given up |
| [chain-too-long-to-send](bugs/chain-too-long-to-send.md) | A chain of over 4,096 changes of roster could not be sent |
| [told-by-nobody](bugs/told-by-nobody.md) | An operator whose peers had all moved was told of it by nobody |
| [genesis-mirrors-ignored](bugs/genesis-mirrors-ignored.md) | Audits, zones and mirrors ignored the mirrors of the genesis file |
| [python-asks-once](bugs/python-asks-once.md) | The Python verifier stopped at 4,096 changes of roster |
| [race-detector-crash](bugs/race-detector-crash.md) | The race detector crashed by chance in tests on a simulated clock |
| [led-back](bugs/led-back.md) | One retired key led four operators back into an epoch that they had left, and they gave up their memory |
| [unsigned-header](bugs/unsigned-header.md) | An operator gave up its memory for a header that nobody had signed |
| [evidence-behind-relays](bugs/evidence-behind-relays.md) | `ark evidence` did not get past a silent relay, and took liars' word that there was none |
| [chain-from-every-server](bugs/chain-from-every-server.md) | After many changes of roster a client on a slow link could do nothing |
| [late-signature](bugs/late-signature.md) | A saved draft was called lost once a further holder had signed it |
| [from-zero](bugs/from-zero.md) | `--from 0` switched the check of the version off |
| [edited-in-place](bugs/edited-in-place.md) | The Go client called an edit done that was made in the record itself |
| [semicolon-in-caa](bugs/semicolon-in-caa.md) | A semicolon cut a CAA record short without a warning |
| [ttl-lost-with-first-line](bugs/ttl-lost-with-first-line.md) | Removing a set's first record changed the TTL of the rest |
| [chain-with-every-reply](bugs/chain-with-every-reply.md) | The JavaScript client fetched every change of roster with every reply |
| [emoji-never-refused](bugs/emoji-never-refused.md) | A JavaScript claim of an emoji name never had an outcome |
| [rivals-in-a-standstill](bugs/rivals-in-a-standstill.md) | A name with rival updates cannot be read while the log stands still. **Open** |
| [outgoing-not-halted](bugs/outgoing-not-halted.md) | A rescue counted a newcomer as halted while the old roster went on saving writes |
| [largest-numbers](bugs/largest-numbers.md) | Retired keys stopped an operator with a number that could not be encoded |
| [late-calls](bugs/late-calls.md) | In a process that was short of processors, calls ended seconds after their deadline |
| [updates-refused-in-a-stall](bugs/updates-refused-in-a-stall.md) | Updates are refused when a needed operator is slow for a moment. **Open** |
| [twin-of-the-first-change](bugs/twin-of-the-first-change.md) | One liar could make every plan of a rescue panic |
| [restart-with-a-certificate](bugs/restart-with-a-certificate.md) | A liar's copy of the ledger kept a rescued registry from starting |
| [block-out-of-order](bugs/block-out-of-order.md) | A forged block whose reports were out of order crashed an operator |
| [plan-of-an-earlier-halt](bugs/plan-of-an-earlier-halt.md) | The plan of a rescue that was called off could be signed later, and lost every write since |
| [rescue-on-a-new-machine](bugs/rescue-on-a-new-machine.md) | After a rescue on a new machine the operator could not reach its data directory |

## The second core

It protected a claim with a head start, settled each race in rounds of its own, and had no leader. [Its last figures](../docs/reports/second-core.md) are kept.

| | |
|---|---|
| [notices](notices.md) | why asking does not give a name away, and how long that takes |
| [theft-under-load](theft-under-load.md) | keeping that so beside a mob, and while an honest operator is down |
| [siege](siege.md) | which of the liars' moves stalled the registry, and why |
| [rounds](rounds.md) | settling a race without a panel |
| [stalled-checkpoints](stalled-checkpoints.md) | passing in place of a nil vote, and what else kept starved operators from a checkpoint |
| [lanes](lanes.md) | a budget for each sender, and what still gets past it |
| [runs](runs.md) | what changed for safety when votes became runs over bundles, and how that is checked |
| [attack-round-2](attack-round-2.md) | passes, lingering, flags and buffers under attack: five cures, and what stays open |
| [old-against-new](old-against-new.md) | the old protocol and the redesign, timed in turn: what each wins and loses |
| [recovery](recovery.md) | coming back from lost memory |
| [changing-the-roster](changing-the-roster.md) | when an old roster stops counting, and handing a seat over |
| [cost-of-a-write](cost-of-a-write.md) | what a write cost after the redesign: a loop that waits for memory, and what is still missed |
| [redesign-check](redesign-check.md) | the promises, checked after the redesign, with power cuts, and what a fifth fault costs |
| [check-after-the-siege](check-after-the-siege.md) | the same with shards, mirrors, changes of roster and overload, and checkpoints that stop on starved machines |
| [writing-through-seats](writing-through-seats.md) | finding the nearest seats with few handshakes, and how a client wrote to the second core |
