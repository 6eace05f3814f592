# Testers on the real system

Four testers who had written none of the code each had about an hour at 093e92c. They had the promises and the known bugs, and nobody's view of what was safe. A find counted only if it showed on the unchanged programs, as separate processes,
and not in a control run. Each had four cores of a shared machine, and wrote its own checker. Further testers then went at the fixes.

## The first four

| Part | What it ran | What it found |
|---|---|---|
| The core | 22 runs of 4 to 16 seats and 1 to 3 shards, with kills, pauses, cuts, wipes, failing disks and 360 changes of roster. 50,361 writes were saved, and 136,236 lookups fresh. No liars | [retired-too-soon](bugs/retired-too-soon.md), and the lead to [shortened-wait](bugs/shortened-wait.md) |
| The operator's tools | 14 random walks through the runbook, with 332 procedures and 94 rescues. 54,944 writes were saved. Also upgrades, and 312 commands that were cut off. No liars | [rescue-past-unreadable-checkpoints](bugs/rescue-past-unreadable-checkpoints.md), [going-back](bugs/going-back.md), and the lead to [second-import](bugs/second-import.md) |
| Clients and connectors | 22,754 dynamic updates against a model, zone transfers to BIND, NSD and Knot, 9,219 DNS answers against BIND's or NSD's, and the JavaScript client and the commands under 33 faults | [other-command-called-saved](bugs/other-command-called-saved.md), [updates-lost-disk](bugs/updates-lost-disk.md), [comment-lost-with-a-ttl](bugs/comment-lost-with-a-ttl.md), [serial-reused](bugs/serial-reused.md), [claim-repeated](bugs/claim-repeated.md), and the leads to [capital-sharp-s](bugs/capital-sharp-s.md), [partial-zone-file](bugs/partial-zone-file.md) and [watch-skipped-versions](bugs/watch-skipped-versions.md) |
| A record against every promise | 27 runs with 0, 2 or 4 liars, 2,697 lives of processes, 36 changes of roster and 4 rescues. 60,859 writes were saved, and 124,324 reads answered. Its checker caught all 18 falsified records | [five-snapshots](bugs/five-snapshots.md), which was known, and the stall below. It could not judge P15, P55 or P66, and eight others only in part |

**A stall on starved cores.** Beside four liars with the whole strategy `delay`, no update was saved for 11 to 25 s, and up to 261 lookups were refused, in four runs of four. The liars' floods left those four cores no time to spare.
The same script was then run three times on twelve cores. No lookup was refused, the checker passed, and the longest gaps between updates were 4.2, 3.2 and 2.9 s. The likely cause is that updates wait while an epoch ends, which a liar can ask for, and that full lanes then take long to drain on a starved machine.

**Runs that proved less.** Two of the core's runs missed the 60 s for a recovery, with some 60 traced operators on four cores. A repeat of one passed. The other had 16 seats, and was not repeated. One write ended 3.27 s after its deadline, where 3 are allowed, while two registries shared the cores.
Five operators [stopped with no known signal](bugs/failure-taken-for-a-stop.md).

## The testers of the fixes

Each had about half an hour with some related fixes, on real processes. The last three had under ten minutes, and two of them worked mostly in the simulator. All but the last found something.

| The fixes | What it tried | What gave |
|---|---|---|
| idle-start, apply-over-itself, rescue-past-unreadable-checkpoints, claim-on-an-old-release, other-command-called-saved, shared-dns-budget, late-replies-counted | 595 kills and power cuts, call by call; 100 pairs of damaged ledgers; 4 rescues and 117 surveys; 645 racing claims across 50 changes of roster; 5 floods; 9 wipes. No retired key lied, and no bait was offered | [apply-crash-called-restore](bugs/apply-crash-called-restore.md), [edit-applied-twice](bugs/edit-applied-twice.md), `--force`, and [a misleading message](bugs/apply-under-another-change.md) |
| invented-prefixes, killed-gateway-forgets-roster, retired-too-soon, hanging-up-on-the-truth | 417 lookups beside mobs and four liars of its own; 25 kills of gateways; the moment of the handover, 10 times, after which the old key retired within 2.3 s of its link's return; a forged rival, 3 times | A paused command took the home's roster back. One test had become weaker. An operator under a change that a rescue had given up was called a liar |
| updates-lost-disk, comment-lost-with-a-ttl, going-back, apply-crash-called-restore, edit-applied-twice | 648 updates with wrong clocks, replays and lost directories; 350 random zones; 8 returns to d98578b; 391 kills and power cuts | Held updates had no bound. A damaged `rosters` stopped an operator. An upgrade that was called off, an edit from the old build, and a line that was written twice |
| serial-reused, claim-repeated, capital-sharp-s, partial-zone-file, watch-skipped-versions, failure-taken-for-a-stop, shortened-wait, second-import, apply-under-another-change, going-back | Five kinds of secondary through 20 wipes; 210 interrupted claims; 1,049 watched versions; 1,442 signals to every kind of server; 6 returns to d98578b | A start that failed let d98578b run. A paused claim was made twice. `apply` under two changes that were given up |
| lone-rival, framed-laggards, half of two-ends, the client's stripes, statement-hid-new-fields | 8,407 random lists in three verifiers; the attack itself, staged on real processes; 2 upgrades; 50 mixed faults with 9,797 saves; 31 rollbacks; 20,448 lookups, with no censor. It only read trimmed-between-leaps | A twin of a change was handed out. Operators that keep such a twin refuse the next change. A cost of two-ends that had not been recorded. Two rules had no test |
| held-updates-unbounded, home-roster-goes-back, slow-claim, apply-under-two-changes, going-back | 80 held updates; 377 commands through 12 changes of roster; 300 claims that were paused or killed; 350 zones; 26 first starts that were killed; 1,478 saves, of which none was lost | A gateway that ran as root locked the home's owner out. A claim from a new home gave a misleading message. The advice on the keep was unclear |
| one-block-for-each-recap, shorter-checkpoint, and the three mendings above | 96 scripted leaps in the simulator; 108 paused claims; 5 gateways that ran as root. It only read one-block-for-each-recap | The first cure for shorter-checkpoint let a liar fill the log, and missed a case. It was replaced. The new message for a claim could be false, and was taken back |
| The second cure for shorter-checkpoint | 104 scripts in the simulator, and 108 paused claims on real processes, of which none was told that nothing had changed | [repeated-leaps](bugs/repeated-leaps.md), which is older |
| saved-claim-called-lost | 216 paused claims on real processes, of which 127 were saved and then edited by the owner. Of those, 37 exited with 7, and all the other claims with 0. 14 of the 37 were run again: each exited with 5, and wrote nothing. It tried no transfer or release | Nothing |

All of those are fixed. After an upgrade that was called off, the runbook has a person delete a file, and `ark operator check` fails if that was forgotten.

## Four more, at 29e3698

Four new testers each had about an hour, on the same terms.

| Part | What it ran | What it found |
|---|---|---|
| The core | 9 runs of 4 to 13 seats and 1 to 3 shards, two of them with liars, with 3,108 starts, 106 changes of roster and 354 damaged files. 32,786 writes were saved, and 63,233 lookups fresh. Also 284 cases of damage, file by file | [empty-rosters](bugs/empty-rosters.md) and [slow-disk-never-returns](bugs/slow-disk-never-returns.md) |
| The operator's tools | 21 upgrades in the middle of a procedure, 221 surveys under faults, 201 rival changes of roster and three random walks. No liars | [unstamped-backups](bugs/unstamped-backups.md), [nine-empty-disks](bugs/nine-empty-disks.md), [salvage-stops-at-a-header](bugs/salvage-stops-at-a-header.md), [old-copy-in-a-rescue](bugs/old-copy-in-a-rescue.md) and [retired-with-a-seat](bugs/retired-with-a-seat.md) |
| Clients and connectors | Three tabs of a real browser behind a gateway that told 421 lies. 964 dynamic updates, 753 drafts and 1,667 reads by five ways, under 21 faults | [challenge-replayed](bugs/challenge-replayed.md), [saved-into-a-closed-pipe](bugs/saved-into-a-closed-pipe.md), [js-saved-called-lost](bugs/js-saved-called-lost.md) and [import-origin-twice](bugs/import-origin-twice.md) |
| A record against every promise | Ten runs with 56,892 writes and 97,621 reads, whose checker caught all 20 falsified records. P66 held in a real browser, against 513 forged replies. P55 held through 119 steps between builds of protocol version 3. P15 needs more than one machine | [unread-after-a-restart](bugs/unread-after-a-restart.md), and [refused updates](bugs/siege.md) under `thieves.json`. The known five-snapshots and slow-claim showed too |

The tester of the tools also showed that d98578b's `ark rescue apply` runs on an upgraded directory, which then counts as restored. Nothing was lost, but it took a second rescue. That program cannot be changed, so the runbook says to delete it.

| The fixes | What it tried | What gave |
|---|---|---|
| misled-laggards, and what it touches | The attack on real processes, 13 times; 33 changes of roster with a bare quorum; 63 random actions; an upgrade. It did not aim at asked-once, fifth-holder, old-peers or repeated-leaps | [same-number-end](bugs/same-number-end.md) and [stale-rival-pulse](bugs/stale-rival-pulse.md) |
| slow-claim, and the other fixes of the clients | 402 claims by command, 337 of them under faults; 39 cases in JavaScript; 3,000 of its signatures, half with no randomness | The page's "Send it again" undid a release. A later `$ORIGIN` was taken for the file's domain. A root command could replace a locked directory |
| The fixes of the store and the rescue | The first scripts again; 13 backups laid over a directory; ceremonies, moves and upgrades. It only read false-tree | A copy of what d98578b had prepared, a clock that was set back, a page in a record's data, a liar's copy that crashed a plan, and a file of rosters that was cut short |
| The three cures of progress | 18,000 lookups beside four censors, of which the slowest took 1.2 s; 51,766 operations among pauses of leaders; scripts in the simulator | Two new bugs in the cure of [next-version-in-a-standstill](bugs/next-version-in-a-standstill.md), which was undone. [favoured-mob](bugs/favoured-mob.md) needs no mob |
| The second fixes of the clients | The command, the JavaScript library, the page in a real browser, and imports, case by case | A new draft of an old claim with other data was called saved. `reclaim` undid a release. The page forgot two unknown outcomes. Three odd zone files were misread |
| never-shown, there-and-back, old-pulse, and the second cures of the store | The first case twice; a rolling upgrade from 29e3698; five operators that had lost their memory under that; four laggards leaving a rival, twice. It staged one switch of roster, and not two | Two more ways to restore a backup of d98578b unnoticed. A liar's page could outrank a true one in a salvage. An empty file of rosters that is cut short before this build's first start still stops it, until a person deletes it |

Each page says what came of those.

## Five more, at 4d8fb00 and b9ff71f

The first three had about an hour at 4d8fb00, and the last two about half that at b9ff71f. The machine was overloaded, so none judged times closely. Their random runs lost no saved write, and gave no wrong answer.

| Part | What it ran | What it found |
|---|---|---|
| The core, and a record against every promise | 38 runs of 4 to 13 seats, with 748 rounds of faults, 594 changes of roster and 18 rescues. 62,327 writes and 104,336 reads, whose checker caught all 25 falsified records. It did not judge P15, P37 or P66, and 17 others only in part | [moved-too-soon](bugs/moved-too-soon.md), [told-by-nobody](bugs/told-by-nobody.md), [genesis-mirrors-ignored](bugs/genesis-mirrors-ignored.md) and [crash-in-a-handover](bugs/crash-in-a-handover.md) |
| The operator's tools | 23 random walks through the runbook, with 68 rescues, 13 upgrades and 25 moves. 68,739 writes were saved, and 38,320 reads fresh. No liars | [newcomers-log](bugs/newcomers-log.md), [prepared-called-restored](bugs/prepared-called-restored.md) and [audit-ignores-rosters](bugs/audit-ignores-rosters.md), and the leads to [survey-from-before-a-rescue](bugs/survey-from-before-a-rescue.md) and [handed-in-and-ignored](bugs/handed-in-and-ignored.md) |
| Clients and connectors | 2,167 writes and 1,208 DNS answers under 172 faults and 15 changes of key, and 124 records against BIND's reading | [js-name-unchecked](bugs/js-name-unchecked.md), [pointer-bomb](bugs/pointer-bomb.md), [costly-replies](bugs/costly-replies.md), [early-update-copied](bugs/early-update-copied.md), [edited-claim-called-lost](bugs/edited-claim-called-lost.md) and [records-served-altered](bugs/records-served-altered.md) |
| The core under the runbook's procedures | 19 runs, most of 4 seats, with 618 changes of roster and 605 rounds of faults. 24,680 writes and 46,617 reads | [new-epoch-is-no-sign](bugs/new-epoch-is-no-sign.md) |
| Clients other than DNS | 4,572 writes by the commands, the libraries and the page, some beside four liars or a lying gateway. 1,500 spoilt records over HTTP | [pending-forgotten-on-a-full-disk](bugs/pending-forgotten-on-a-full-disk.md) and [given-up-write-hidden](bugs/given-up-write-hidden.md) |

| The fixes | What it tried | What gave |
|---|---|---|
| The third cures of the store and the clients | 23 restores, 78 moves and kills, 31 drafts, 50 claims in JavaScript, the page, and 37 imports | [random-plan](bugs/random-plan.md) and [another-log-in-place](bugs/another-log-in-place.md) |
| another-log-in-place, moved-too-soon, the leads below, and the plans of a rescue | 16,842 saves under faults and upgrades; 52 power cuts; 18 plans with their arguments shuffled; 144 imports under faults | A plan listed lost races as it would a theft. [spoiled-opening](bugs/spoiled-opening.md) |
| crash-in-a-handover, silent-gathering, told-by-nobody, and more fixes of the tools | Six rescues under load, 400 spoilt certificates, and staged handovers. It only read told-by-nobody | The first fix of crash-in-a-handover could halt a shard, and that of silent-gathering did nothing. It tried the second fixes, which held |
| The fixes of DNS | 192 questions to BIND, Knot and NSD, 18 large updates, and floods | [replies-add-up](bugs/replies-add-up.md) and [honest-replies-altered](bugs/honest-replies-altered.md). A URI was still saved altered by a dynamic update |
| Those two, spoiled-opening, and the fixes of the owner's commands | 48 full disks, two rescues, homes of d98578b, 240 questions to real name servers, and 14 spoilt files | After a rescue or a change of key, `--from` refused the home's own write, a repeated claim exited with 3, and `ark renew` gave no way to end its complaint |

Four more attacked the core, mostly in the simulator: [the ninth to the twelfth](attacks-on-the-fixes.md#the-ninth-on-laggards).

## Leads that were followed up later

Seven leads turned out to be bugs: [import-over-pages](bugs/import-over-pages.md), [empty-called-up-to-date](bugs/empty-called-up-to-date.md), [pages-cut-while-open](bugs/pages-cut-while-open.md), [one-owner-fills-the-wants](bugs/one-owner-fills-the-wants.md),
[ttl-not-served](bugs/ttl-not-served.md), [draft-saved-after-a-rescue](bugs/draft-saved-after-a-rescue.md) and [chain-too-long-to-send](bugs/chain-too-long-to-send.md). The file of rosters that is cut short is on [its own page](bugs/empty-rosters.md).

## Leads that were no bugs

A damaged `rosters` or `heard-*.rosters` in a home stops every command with exit code 8, and so stops a mirror whose data directory has a sound copy. That is on purpose: the file may be all that tells the home of a retired key,
and nothing shows whether the other copy is as new. The message now says how to go on (`TestADamagedMemoryOfRostersSaysHowToGoOn`).

A claim that is signed with one key in a file and one in an agent may have a record of its own, and is still treated as if it had none. If it is overtaken it exits with 7, which is more cautious than it need be, but not false.
Its message no longer says that the two claims have the same signature.

A signal that comes before a server has installed its handler ends it in the usual way. To install that is the first thing that the program does, so nothing has been done by then. Of 60 mirrors that were signalled in their first 30 ms, 22 ended so, and none of those had made a file or logged a line. The other 38 stopped cleanly.

A new client's first lookup may run out of time after very many changes of roster, but the command stores the changes that it has received before it exits. After 329 changes on real processes, first lookups that were given 1, 0.5 and 0.1 s all exited with 6, and each home then had all 329.
The next lookups were answered. Each command took 1.7 to 3.7 s on two busy cores, with or without a current `genesis.rosters`, since it verifies the chain as it starts. A client that cannot even receive the changes in time is [another matter](bugs/chain-too-long-to-send.md).
