# Every plan of the wide check, and new seeds of the simulator, on protocol 5

**No run lost a write or gave a wrong answer.** The simulator found [one bug](bugs/old-block-passed-on.md), which cost time and is fixed. Three checks were wrong and have been replaced. One plan broke a timed promise on full cores.
The tester, a model, wrote none of the system. Every run is listed here.

## A zone that was newer than the histories

The plan `rescues`, with seed 8831 at 4f81694b, broke P65. Two updates had ended with an unknown outcome at 112.4 and 112.6 s. The histories that were read at 131.05 s lacked them, and `ark zone` had them at 151 s.
Either they had been saved in between, or a history was stale.

The recording keeps no ledger, so the evidence from that run is the liars' counters, which are printed once a second:

- Between 130.5 and 131.5 s, the shard of both names settled three slots more than the clients wrote, and none after that. The other shard settled none extra.
- Seat 8 withholds and replays. It keeps the first eight `Submit` messages after its start at 110.1 s, when the two calls were still retrying, and sends them to honest operators during 3 s of every 9.
- Such a window opened at about 131.1 s. The five other bundles that no client was sending at the time fall in those windows too.

That places the writes only to within a second, so the order is inferred. Two more runs bear it out:

- A scratch copy of the liar held an update back until the histories had been read. It replayed it at 50.996 s, and the ledger's page is dated 51.078 s. Two earlier tries, which only delayed the usual replays, made no write land late.
- `liars`, with seed 71014, broke P65 in the same way for a claim. There the counters show one name being won 5 s after the histories were read.

[The manual](../docs/libraries.md) allows this: a record whose outcome is unknown may yet be saved, and anybody who has seen it can submit it. **So the check was wrong.**
The audit now reads the histories again after the zones. A version that only the second reading has must have a proven date no more than a second before the first reading, and no client may have seen it earlier.
[Two readers](changed-tests.md) each closed a gap in that. It still cannot tell a late write from a history that is stale by under a second, if no client has seen the write.

## The plans

Two plans ran at a time on 10 cores of a shared machine, which were 70 to 99% busy. That is fewer than [a plan should have](../cmd/arkcheck/README.md). No run had `--unhurried`.

| Commit | Plans and seeds | Verdict |
|---|---|---|
| 4f81694b | `backups` 71001, `bills` 71002, `years` 71003, `returns` 71004, `mishaps` 71005, `leaks` 71006, `followers` 71007, `registrars` 71008, `opening` 71009, `draws` 71010, `absence` 71011, `disks` 71012, `rosters` 71013, `restarts` 71015, `handovers` 71016, `keys` 71017, `machines` 71018, `silences` 71019 | passed |
| 4f81694b | `liars` 71014 | **P65**, by the old check's fault |
| cf4cf6b3 | `primary` 71020, `relays` 71021, `readers` 71022, `leaders` 71024, `starved` 71025, `short` 71026, `upgrade` from 95d457b7 71027, `rescues` 71028, and `liars` 71014 with the new check | passed |
| cf4cf6b3 | `lateness` 71023, beside `readers` | **P73** |
| cf4cf6b3 | `lateness` 71023, alone | passed |
| ce0833b0 | `rescues` 72001, `backups` 72002, `bills` 72003, `disks` 72004, `liars` 72005, `returns` 72006, `restarts` 72007, `upgrade` 72008, `leaders` 72009, `handovers` 72010, `draws` 72011, `short` 72012, `keys` 72013, `mishaps` 72014, `leaks` 72015 | passed |

The other 13 plans were not run at ce0833b0, for lack of time.

**`lateness` was short of cores.** Its usual claim took 0.76 s, where P73 allows 0.5 s. An honest operator led throughout, and lookups, which need no leader, took 258 ms at the median. The plan was run once more, alone, to test that cause: the claim took 0.11 s, and lookups 23 ms.
In both runs the four late leaders had been replaced before the timing began, so this plan times late voters, and not a late leader.

## The simulator

| Commit | Test | Seeds | Failed |
|---|---|---|---|
| cb469287 | `TestSeeds` | 4,000 from 7100001 | none |
| 506695bf | `TestSeedsWithBases` | 1,000 from 7300001 | none |
| 506695bf | `TestArbitrarySignedMessages` | 1,316 from 7200001 | 7200850, 7201083 |
| ce0833b0 | `TestArbitrarySignedMessages` | 124 from 7400001 | none |
| ce0833b0 | `TestSeeds` | 600 from 7500001 | 7500251 |

- **7200850** is [the bug](bugs/old-block-passed-on.md). The ordinary liars never sign such a prepare.
- **7201083** said that an operator showed a claim before its block was decided. The block was decided. Its third commit had been stored by an operator that had no listener, and travelled only inside a decision that a liar fetched and passed on. The referee now counts the stored commits of whoever sends a decision.
- **7500251** said that five names were billed and four won. The fifth was in the certified checkpoint, but the referee had heard only two of the three signatures that its list of winners needs. It learned of that winner 10 ms later. It now also counts a listed winner that the ledger holds.

Each of the three seeds passes once the fixes are applied to the commit on which it failed.
