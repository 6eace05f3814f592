# Journal

The journal says why the registry is built as it is. Each page has one decision: the problem, what was tried, the numbers, and what we got wrong. A page is true of the commits that it names, and [the manual](../README.md#the-manual) says how things stand today.

Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, for the terms.

## The ten decisions that matter most

| | The decision | Because |
|---|---|---|
| 1. [third-core](third-core.md) | One log orders receipts, and an owner's update is certified ahead of it. | Only rival claims need an order, and a leader that carries no writes is cheap to replace. |
| 2. [sealing](sealing.md) | A claim is encrypted, and any five operators open it together. | An operator that could read a claim on arrival could take the name. |
| 3. [fresh-reads](fresh-reads.md) | Every answer carries nine operators' word that nothing is newer. | A certificate alone cannot show that a name has not changed hands since. |
| 4. [storage](storage.md) | The ledger is a log of pages, from which all else can be rebuilt. | Every operator has the same pages, so any can be fetched from a peer and checked. |
| 5. [lives](lives.md) | An operator that may have forgotten a vote begins a new life, and nobody else stops. | A restored disk looks like a good one, and would be a fifth liar. |
| 6. [retired-keys](retired-keys.md) | Nothing is believed on the word of a key that has left the roster. | Nobody guards an old key, so in time an attacker has them all. |
| 7. [judging-the-leader](judging-the-leader.md) | A leader is timed against its peers, and not against a fixed timeout. | A lying leader would use all of any timeout on every block. |
| 8. [five-at-once](five-at-once.md) | A client hands its write to five seats in quick turn, and judges none. | A liar can earn any trust, and spend it when a rush begins. |
| 9. [request-ids](request-ids.md) | A record carries the id of the request that made it. | After a crash or a timeout, a writer could otherwise only guess whether a write was its own. |
| 10. [rescue-by-replay](rescue-by-replay.md) | Operators store the proof of all that they endorse. | After five lost disks, one honest disk must outweigh four liars. |

[missed](missed.md) tells how a design can pass every check and still be wrong.

## How to read the rest

The lists below have every page: [decisions](#design-decisions), [bugs](#bugs), [speed](#speed), [checks](#checking), [past runs](#past-runs-and-releases) and [the second core](#the-second-core). A decision that no longer holds is marked **Superseded**, with the page that replaced it.

The authors, readers, attackers and testers on these pages were all language models. "Independent" means that one had not written what it examined.

**There have been three cores.** The first ended at 9d29f01. In it a client sent each record to all 13 operators, and a *panel* settled races. A page marked † is about that one, and is superseded.
The second ended at b4d1bb4, and [its pages](#the-second-core) are listed last. Most of the tests that those pages name went with their cores.

**Words have changed.** Older pages use the words on the left, and may name a test or a file as it was then.

| Then | Now |
|---|---|
| desk | admission controller, in package `admission` |
| fold, to fold | executor, to execute |
| early, of an endorsement or a certificate | on the fast path, in package `fastpath` |
| teller | notifier |
| pulse, recap | heartbeat, retransmission |
| braid | forward error correction, in package `fec` |
| road | shared rate |
| term | session |
| the keep | the rollback guard |
| stake | thaw token |
| `record.Seal`, `record.Share` | `record.SignedMessage`, `record.OwnerSignature` |

## Design decisions

### Writing and reading

| | |
|---|---|
| [third-core](third-core.md) | sealed claims, one log to break ties, and updates ahead of it |
| [prior-art](prior-art.md) | the work that we build on, and where we depart from it |
| [ordered-log](ordered-log.md) | the rival: the same registry on one BFT log |
| [sealing](sealing.md) | hiding a claim with a cipher that any five operators open together |
| [judging-the-leader](judging-the-leader.md) | replacing a leader that is behind its peers, without deposing honest ones. It is refined by [signed-blocks](signed-blocks.md) and [the-leaders-own-part](the-leaders-own-part.md) |
| [the-leaders-duty](the-leaders-duty.md) | one rule for what a leader must take and what it is owed |
| [windows](windows.md) | a window for each lane, in place of the brake |
| [admission](admission.md) | refusing claims for a queue that is measured, and not for lateness. **Superseded** by [feeds](feeds.md) and [a-backlog-waits](a-backlog-waits.md) |
| [the-leaders-own-part](the-leaders-own-part.md) | timing a leader by receipts and not by votes, and passing over idle successors |
| [signed-blocks](signed-blocks.md) | preparing only what the leader has signed, and blaming it only where a successor would do better |
| [one-schedule](one-schedule.md) | hedging by one schedule with no trust in any seat, and a fair queue for writes. **Superseded** in its times by [five-at-once](five-at-once.md) |
| [five-at-once](five-at-once.md) | no timers on liars: five seats in turn, lanes that are not waited for, and losers without a lookup |
| [a-backlog-waits](a-backlog-waits.md) | why a seat keeps ten seconds of claims, and how five seats avoid bundling the same one |
| [feeds](feeds.md) | pacing bundles for each peer, and a brake that liars cannot apply, in place of windows |
| [flights](flights.md) | keeping a seat's own link from filling, which is not kept |
| [whole-envelopes](whole-envelopes.md) | keeping a misdealt envelope from delaying every other claim |
| [own-share](own-share.md) | each seat gets only its own share of an envelope |
| [endorsing-by-bundle](endorsing-by-bundle.md) | fast-path endorsements in a fifteenth of the bytes, with no change to certificates |
| [the-loop](the-loop.md) | what an operator's one loop spends on a write, the end of a window, and proposals by reference |
| [off-the-loop](off-the-loop.md) | halving the loop's time for a claim, what each hostile write costs, and the default rates |
| [the-way-out](the-way-out.md) | outcomes beside the loop, fewer bytes and packets to mirrors, and votes that waited for a time in which the loop had no core |
| [headroom](headroom.md) | what a write costs an operator, what stops one shard, and why our own code for curves is a switch |
| [bytes-by-message](bytes-by-message.md) | where the bytes between operators go at the full rates, and briefs in place of proposals by reference |
| [lost-packets](lost-packets.md) | forward error correction between operators, for when a quorum has no voter to spare |
| [opening](opening.md) | a bell, draws and allowances |
| [draws-in-slices](draws-in-slices.md) | what a draw's window takes in memory, and how it is stored in slices |
| [window-end](window-end.md) | why updates and lookups waited at the end of a draw's window, and the pacing of its shares and outcomes |
| [waiting-for-the-bell](waiting-for-the-bell.md) | the claimant's side of an opening, enrolment and dates |
| [sponsors](sponsors.md) | dividing an allowance, and billing for it |
| [certified-bills](certified-bills.md) | why the executor counts the names that are won, and keeps each hour in the ledger |
| [cheap-epochs](cheap-epochs.md) | bundles that outlast the end of an epoch. **Superseded** by [lives](lives.md) |
| [readers-and-overloads](readers-and-overloads.md) | redundancy that filled the links, lookups beside determined liars, and how soon an overload is told |
| [the-porter](the-porter.md) | clients' connections in a second process with a lower priority: what that gains and costs |
| [answers-that-wait](answers-that-wait.md) | answers that fall due together wait for room on their connection |
| [dials](dials.md) | why a crowd's dials grew with the trouble, and why readers keep to five seats in an overload |
| [votes-under-load](votes-under-load.md) | what the disk, the loop, the scheduler and strangers cost a vote, and an executor that was short of cores beside idle ones |
| [votes-go-first](votes-go-first.md) | giving strangers only what an operator's link has to spare |
| [the-clients-path](the-clients-path.md) | a claim with no lookup before or after it |
| [agreed-time](agreed-time.md) | a time that four liars cannot move, and how a new rule of the executor begins |
| [dates-beside-liars](dates-beside-liars.md) | dates that liars cannot hold back while operators are down |
| [batching](batching.md) | one signature and one fsync for many votes |
| [hedged-writes](hedged-writes.md) | which seat a client writes to, and how it finds out that one is lying. **Superseded** by [one-schedule](one-schedule.md) and [five-at-once](five-at-once.md) |
| [fresh-reads](fresh-reads.md) | proving that an answer is the newest |
| [split-votes](split-votes.md) † | the panel, which settled races in the first core. **Superseded** by [rounds](rounds.md), and then by [third-core](third-core.md) |

### Disks, restarts and rosters

| | |
|---|---|
| [lives](lives.md) | a rejoin that ends one seat's life, and stops nobody else |
| [holders](holders.md) | a rejoin voids the old process's statements, in a format that installed clients accept |
| [storage](storage.md) | a log of pages, against Pebble |
| [formats](formats.md) | files and messages that can change after a genesis |
| [one-follower](one-follower.md) | who asks for the changes of roster, and how far back |
| [upgrades](upgrades.md) | testing an upgrade on the files that older releases really left |
| [images-of-the-tree](images-of-the-tree.md) | the tree of names on disk, and why it is never believed |
| [segments](segments.md) | a ledger of any length, and a start that does not grow with it |
| [archive](archive.md) | when a file goes to the archive, and why no vote waits for it |
| [bases](bases.md) | a newcomer votes before it has the history, and old segments lie on a cheap disk |
| [audits-remember](audits-remember.md) | how an audit and a lookup notice a second history |
| [whole-lists](whole-lists.md) | a list of a key's names from which no server can leave one out |
| [dates-in-pages](dates-in-pages.md) | where the time of each version is kept |
| [catch-up](catch-up.md) | fetching that log from peers that may lie |
| [restarts](restarts.md) | a restart that ends no epoch, a leader that hands over, and the wait between rejoins. **Superseded** in its wait between rejoins by [lives](lives.md) |
| [note-in-memory](note-in-memory.md) | telling a restarted process from a restored disk, and when a person must vouch |
| [retired-keys](retired-keys.md) | why a certificate can go out of date |
| [rescue](rescue.md) | restarting after five lost disks, and what that may give up. **Superseded** in how records are chosen by [rescue-by-replay](rescue-by-replay.md) |
| [frozen-slots](frozen-slots.md) | a rescue that waits for every party, and froze what it could not tell apart. **Superseded** in its freezing by [rescue-by-replay](rescue-by-replay.md) |
| [rescue-by-replay](rescue-by-replay.md) | operators store proofs, so that one honest disk outweighs four liars |
| [genesis-id](genesis-id.md) | one id for the whole genesis file, imports included |
| [impossible](impossible.md) | the limits that no protocol can remove, with the arguments |

### Owners, gateways and operators

| | |
|---|---|
| [cli](cli.md) | writes that can be run again, one set of rules for them, and slips that cost a name |
| [durable-write](durable-write.md) | one package for a write that survives a crash, and what counts as a repetition. **Superseded** in how it tells requests apart by [request-ids](request-ids.md) |
| [bulk](bulk.md) | a home of 100,000 names, and resuming a file of writes |
| [safe-defaults](safe-defaults.md) | defaults in place of warnings, for readers and signers |
| [mending-records](mending-records.md) | rewriting slips before they are signed, and reading stored data by the letter |
| [owning-in-a-browser](owning-in-a-browser.md) | a page that claims through five seats, keeps no key, and can be kept as a file |
| [protecting-a-name](protecting-a-name.md) | two keys of three in one command, and labels that a draft cannot forge |
| [page-for-owners](page-for-owners.md) | a page that loses nothing, and signs only at home |
| [index-of-keys](index-of-keys.md) | finding a key's names, in an index that is trusted for nothing |
| [dns](dns.md) | ordinary resolvers, answered from fresh proofs |
| [browsing](browsing.md) | HTTPS with no authority: a local proxy, what it may connect to, and its speed |
| [dns-speed](dns-speed.md) | a gateway that holds the ledger, and what each fresh answer costs |
| [dns-tolerance](dns-tolerance.md) | bearing with other DNS software, and shorter signatures |
| [dynamic-updates](dynamic-updates.md) | editing a name with DNS tools, and applying each update once |
| [update-replays](update-replays.md) | a dynamic update that is refused stays refused |
| [acme-clients](acme-clients.md) | the two steps of an ACME client that failed here, and their cures |
| [managers](managers.md) | `$INCLUDE`: what it took for the owner's records to win, and increments that one manager cannot fill |
| [what-is-served](what-is-served.md) | one function says what visitors are served, and every writer compares it |
| [managers-in-the-page](managers-in-the-page.md) | the same rules in the web page, and how it protects and recovers a name |
| [outside-tools](outside-tools.md) | Terraform, dnscontrol and registrars' billing software |
| [proofs-for-outsiders](proofs-for-outsiders.md) | who owned a name on a date, an audit that follows, and transparency witnesses |
| [request-ids](request-ids.md) | a request is saved exactly if the history has its id, and a lost write comes back only when it is submitted |
| [has-it-run](has-it-run.md) | whether a request has run: yes, no, or cannot tell |
| [own-word](own-word.md) | what a client believes without a proof |
| [hiding-by-default](hiding-by-default.md) | what the Go client shows servers of a free name, and what hiding it costs |
| [claims-without-a-link](claims-without-a-link.md) | claiming a released name with no look at it, and why such a claim cannot be played again |
| [references](references.md) | a delegation or a manager is pinned to its target's tenure, so that a release hands nothing to a stranger |
| [epp](epp.md) | a registrar's gateway: one command in two stores, and transfer codes that are keys |
| [gateways-against-rfcs](gateways-against-rfcs.md) | a second reading of the DNS and EPP gateways, and where EPP departs from its RFCs |
| [zone-speed](zone-speed.md) | a full transfer and an export on every core, and the audit that bounds the export |
| [zone-serials](zone-serials.md) | a serial that every primary agrees on, and a primary that is cut off |
| [mirrors-for-crowds](mirrors-for-crowds.md) | a full server, certified mirrors, and writing from a browser |
| [finding-relays](finding-relays.md) | how a client with only the genesis file stays off an operator's link |
| [operator-check](operator-check.md) | measuring a stranger's machine and links, beside a live registry |
| [packaging](packaging.md) | releases, what running them found, and the test of a rolling upgrade |
| [one-package-for-each-job](one-package-for-each-job.md) | how the command line is split, the test of the layout, and a quick check |
| [the-manual](the-manual.md) | a shorter manual, and what misled a newcomer |

## Bugs

[The index of bugs](bugs/README.md) has a page for each bug that was found since d98578b, and says which are open. [bugs](bugs.md) lists those of earlier builds.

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
| [lookups-at-half](lookups-at-half.md) | what a lookup costs a mirror, a reader and a DNS gateway, and why that did not halve |
| [readers-rules](readers-rules.md) | why lookups failed when the log stalled, and which of the reader's rules earn their places |
| [cost-of-a-lookup](cost-of-a-lookup.md) | what 300,000 lookups a second put on an operator's link: prefixes, upstream mirrors, and readers who strayed |
| [private-lookups](private-lookups.md) | a fresh proof that a name is free which names nothing, and the feed of changes |
| [private-by-default](private-by-default.md) | which lookups of the libraries and of HTTP hide a free name unasked, and which cannot. For the Go client, see [hiding-by-default](hiding-by-default.md) |
| [libraries](libraries.md) | packages and batches for JavaScript and Python, and the price of a batch over HTTP |
| [packed-answers](packed-answers.md) | fewer bytes for a lookup, change by change |
| [one-feed-for-a-city](one-feed-for-a-city.md) | how mirrors find an upstream by themselves |
| [cost-of-a-crowd](cost-of-a-crowd.md) | signatures, handshakes, and keeping readers from starving an operator |
| [overload](overload.md) † | slowing down instead of stopping |
| [hostile-clients](hostile-clients.md) | floods, and what bounds them |
| [protocol-4-on-separate-machines](protocol-4-on-separate-machines.md) | claims at the full rate beside the previous release, and a collapse beside four determined liars |
| [the-collapse](the-collapse.md) | why four bad leaders had most of a rush refused at the full rate, and what cured it |
| [at-the-full-rate](at-the-full-rate.md) | every workload on separate machines: readers who were blamed for the ledger's feed, what one shard carries, and what four bad leaders still do |
| [beside-determined-liars](beside-determined-liars.md) | why four bad leaders had a landrush refused on idle processors, the eleven causes, and the siege that remains |
| [the-whole-target](the-whole-target.md) | 40 million names, the landrush, liars and a wiped operator in one run; claims against shards, and lookups against mirrors |
| [many-shards](many-shards.md) | one command for all of a machine's shards, warrants that renew themselves, and lookups that were refused for lack of cores |
| [where-the-time-goes](where-the-time-goes.md) | the main job at full size: each phase of a claim beside its limit, and what the machines did meanwhile |
| [the-busiest-seat](the-busiest-seat.md) | why the honest seats nearest to the liars make the tail, what a floor under the brake gains, and the worst mix of lies |
| [against-the-previous-release](against-the-previous-release.md) | protocol 4 and the previous release, timed in turn on three workloads, and CometBFT beside them |
| [cost-of-the-fixes](cost-of-the-fixes.md) | the fixes since 691265f4, timed in turn with that release |
| [cost-of-the-fixes-after-344c211f](cost-of-the-fixes-after-344c211f.md) | `claims` and `target` before and after the fixes that followed that release |
| [revisions](revisions.md) | how a change of the executor begins for all operators at once |
| [junk](junk.md) | how the ledger's growth is bounded, without letting a mob lock owners out |
| [waiting-for-room](waiting-for-room.md) | why the claims of clients that stay starved beside full seats, and the line in which they wait |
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
| [liars](liars.md) | liars that lie in every role. **Superseded** by [third-liars](third-liars.md) |
| [third-liars](third-liars.md) | the liars that were written to beat the third core, and what they achieve |
| [review-of-the-third-core](review-of-the-third-core.md) | an independent attack on the sealing and the core: seven cures, what held, and what is open |
| [review-of-the-road](review-of-the-road.md) | an independent attack on the shared rate, the change of view and the client's restraint: seven cures, what did not work, and what is open |
| [determined-liars](determined-liars.md) | liars that mean to win, and a mob: the baseline under attack |
| [independent-check](independent-check.md) † | the promises, checked from the outside |
| [final-check](final-check.md) † | that check again, on the first protocol, with power cuts |
| [fault-check-third-core](fault-check-third-core.md) | the same on the third core, with faults that aim at the leader, and three slow recoveries |
| [fault-check-of-the-road](fault-check-of-the-road.md) | the same with relays, rest and overload: two broken promises of progress, and a fault of the lab |
| [wide-check](wide-check.md) | every promise, checked on real processes while the bugs of d98578b were being fixed |
| [attacks-on-the-fixes](attacks-on-the-fixes.md) | what independent attackers found in those fixes, round by round |
| [attack-on-fewer-bytes](attack-on-fewer-bytes.md) | an attack on own shares, endorsing by bundle, the horizon and the upgrade |
| [attack-on-restarts-and-the-race](attack-on-restarts-and-the-race.md) | an independent attack on restarts, the upgrade, handovers and the judging of leaders |
| [attack-on-windows-outlines-and-turns](attack-on-windows-outlines-and-turns.md) | an independent attack on draws, error correction, outlines, the work beside the loop and admission: four cures, and two open bugs |
| [attack-outside-the-core](attack-outside-the-core.md) | an independent attack on readers, mirrors, stores and gateways: lists across a change of roster, EPP's hosts, and one checkpoint for a race |
| [attack-on-admission-and-sealing](attack-on-admission-and-sealing.md) | an independent attack on sealing at once, admission and the index of keys |
| [attack-on-sizes-and-restarts](attack-on-sizes-and-restarts.md) | an independent attack on the core: two limits of the links that a draw's window had outgrown |
| [check-of-protocol-4](check-of-protocol-4.md) | an independent check of every promise on real processes, after the changes of protocol 4 |
| [check-of-the-registrars-tools](check-of-the-registrars-tools.md) | an independent check of the images, the gateways and the bulk commands, and of the tests that changed with them |
| [check-of-the-defaults](check-of-the-defaults.md) | an independent check of the safer defaults: what gave, what held, and what remains |
| [check-of-the-opening](check-of-the-opening.md) | an independent check of the opening, private lookups, the feed and included names on real processes, and every plan once more |
| [check-of-the-registrars](check-of-the-registrars.md) | an independent check of bulk jobs, EPP, lists, managers and sponsors on real processes, three bugs that it found, and a last pass with two breaches |
| [last-gaps](last-gaps.md) | failures that had no explanation, and the bills after a rescue beside four liars |
| [promises-under-load](promises-under-load.md) | which promises protocol 5 has changed, and a record of them beside power cuts, determined liars and rescues |
| [every-plan-of-protocol-5](every-plan-of-protocol-5.md) | every plan of the wide check and new seeds of the simulator, with one bug and three wrong checks |
| [last-check](last-check.md) | why two plans had broken timed promises, new seeds of the simulator, and the check of the final code |
| [testers](testers.md) | what testers found on the real system, and what they ran |
| [users-check-of-protocol-5](users-check-of-protocol-5.md) | upgrading from 95d457b7, installing, and using the new parts together |
| [check-of-late-fixes](check-of-late-fixes.md) | pins, jobs, boots and bills across an upgrade, and a test that only looked flaky |
| [runbook-walks](runbook-walks.md) | random walks through rescues, bases, archives, budgets and revisions, on real processes |
| [bugs](bugs.md) | what was wrong in the earlier builds, and what found it |
| [missed](missed.md) | why all of those checks missed what a review then found |
| [read-through](read-through.md) | reading the code as a newcomer would: what that found, and what it left |
| [changed-tests](changed-tests.md) | each test that was changed after it failed, and a second opinion on it |
| [steady](steady.md) | flaky tests, the faults behind them, a registry on a simulated clock, and convicting two-faced batches for certain |
| [quicker-suite](quicker-suite.md) | where the time of the tests went, and one build for all mutations |

## Past runs and releases

| | |
|---|---|
| [final-runs](final-runs.md) | the last runs of this release on separate machines |
| [final-figures](final-figures.md) | the last runs of this release on one machine, and the figures that were not measured again |
| [reports/third-core](reports/third-core.md) | this core's runs up to db7e27c, on separate machines and on one |
| [reports/promises](reports/promises.md) | the counts of the last whole check of protocol 3 |
| [reports/second-core](reports/second-core.md), [first-design](reports/first-design.md), [comparisons](reports/comparisons.md) | the runs of the earlier cores |
| [changes-up-to-db7e27c](changes-up-to-db7e27c.md) | a line for each change of the first two releases |

## The second core

**Superseded** by [third-core](third-core.md), all of it. It protected a claim with a head start, settled each race in rounds of its own, and had no leader. [Its last figures](reports/second-core.md) are kept.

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
