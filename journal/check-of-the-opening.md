# The check of the opening, and of the new ways to read

A language model that had written none of the code listed what the documents had come to promise since [the check of protocol 4](check-of-protocol-4.md), added judges for most of it, and ran [the wide check](../cmd/arkcheck/README.md).
The new promises are P77 to P90 of [the list](../cmd/arkcheck/promises.md). The plans `followers`, `opening` and `draws` judge P77 to P85.

## Choices

| Problem | What was chosen, and why |
|---|---|
| More readers would change the load of every old plan | They are behind `--followers`, so old and new runs of a plan can be compared |
| Connections are encrypted, so packets cannot show whether a name leaks | A tap with the operators' keys reads each message. An ordinary lookup follows each private one, and must be overheard |
| An answer by way of `$INCLUDE` rests on two names | It is recorded as an answer about the included one. The line names another every few seconds, so an old line shows as data that this name never had |
| The Go client keeps a claim until the opening, which would leave the operators untried | Sealed claims are also pushed straight at each seat. Each goes to one seat only, which also shows whose allowance has paid |
| Nothing shows a client which claims were in a draw | A loser who began 7 s before anybody saw the winner must have the higher rank. The documents allow a claim some 4 s to enter |

## A claim that has lost

The judge of plain `arkcheck` and of the benchmark's histories took any later version as a loser's answer, of any age and from any call. The documents promise more.
Only `Claim` may show a later version. That must be the newest, and must not be the owner and data that the claimant wants. A version 1 may have been replaced up to 30 s before, but only if it has none of the claimant's keys.
A history therefore says which writes were calls of `Claim`. The wide judge had lacked only the last condition.

## The new judges can fail

Each row is a mutation of the product, in a run of real processes with seed 551207. The first three shared one run of `calm`, and the next two one of `opening`.

| Mutation | Breaches |
|---|---|
| A private lookup does not wait for the horizon | P77: 56 of 521 |
| `Available` makes an ordinary lookup | P78: 10 of 30 |
| The feed drops the first record of a long reply | P79: 4 of 160 |
| The gate opens 25 s early | P82: 253 of 906 |
| The burst is 45, where the roster says 40 | P85: 10 of 12 |
| Claims are ranked under another lot | P84: 72 of 126 |

P80, P81 and P83 were tried against no mutation. The first two fail on falsified recordings.

## The first pass

All runs were on one virtual machine of 32 cores, and none with `--unhurried`. The upgrade was from db7e27c. This pass had seed 551207, and six cores for each plan. `returns` shared its cores with the start of the last pass.

| Plan | Commit | Seconds | Requests | Result |
|---|---|--:|--:|---|
| `opening` | ee3b8e40, with a draft of the judges | 220 | 13,922 | **P23, P65** |
| `calm`, `copy-old`, `chaos` | the same | about 235 | | **P59, P65** |
| `draws` | the same | 240 | | **unfinished**: its time ran out in the audit |
| `restarts` | ee3b8e40 | 115 | 12,720 | passed |
| `liars` | ee3b8e40 | 244 | 50,675 | passed |
| `upgrade` | ee3b8e40 | 169 | 11,888 | passed |
| `rescues` | ee3b8e40 | 181 | 19,065 | passed |
| `disks` | ee3b8e40 | 198 | 46,279 | passed |
| `rosters` | ee3b8e40 | 307 | 48,316 | passed |
| `draws` | d11a46b7 | 224 | 22,303 | passed |
| `opening` | d11a46b7 | 138 | 11,578 | passed |
| `followers` | d11a46b7 | 277 | 50,721 | **failed**, with no breach |
| `leaders` | d11a46b7 | 156 | 45,354 | passed |
| `returns` | d11a46b7 | 153 | 21,714 | passed |

Each of these failures was a fault of the check. No limit, load or seed was changed for them.

| Failure | Cause | Change |
|---|---|---|
| P23 | The check did not know the documented statuses 402 and 403, or the exit codes 13 and 14 | It accepts them within 15 s of a time when that rule is in force, and nowhere else |
| P65 | It expected no records for a name that includes another | The audit works them out from the included name's history. Transfers of those three names are not judged before that |
| P59 | The episode deleted the gateway's home with its old disk, and so its DNSSEC key | It restores only the ledger |
| `followers` | The falsification "a saved write is called refused" picked a record that the load had also replayed. Such a record may land, so the judge rightly passed it | It picks one that was sent once. All 19 falsifications of the same recording are then caught |

## The last pass

This was of 6f1d23cb, with the unused seed 664919. Up to seven plans shared 22 cores, which were 90% busy when that was measured.

| Plan | Seconds | Requests | Result |
|---|--:|--:|---|
| `keys` | 85 | 4,283 | passed |
| `disks` | 283 | 47,319 | passed |
| `liars` | 296 | 45,326 | passed |
| `followers` | 333 | 52,431 | passed |
| `short` | 72 | 1,905 | passed |
| `rosters` | 394 | 57,224 | passed |
| `lateness` | 50 | 4,642 | passed |
| `silences` | 496 | 23,827 | passed |
| `readers` | 218 | 38,523 | passed |
| `draws` | 227 | 22,016 | passed |
| `leaks` | 149 | 16,094 | passed |
| `mishaps` | 129 | 13,876 | passed |
| `machines` | 334 | 23,618 | passed |
| `rescues` | 164 | 19,046 | passed |
| `handovers` | 189 | 20,677 | **P72 P73** |
| `backups` | 173 | 18,759 | passed |
| `years` | 773 | 37,914 | passed |
| `relays` | 120 | 15,821 | passed |
| `starved` | 77 | 12,471 | passed |
| `restarts` | 116 | 13,539 | passed |
| `primary` | 326 | 4,612 | passed |
| `upgrade` | 149 | 10,782 | passed |
| `opening` | 138 | 12,919 | passed |
| `leaders` | 159 | 42,099 | passed |
| `returns` | 153 | 19,341 | passed |

**The breach in `handovers`.** While leaders were restarted, the slowest claim took 1.18 s, where P72 allows one, and five took 0.77 s or more. Under the two fitful leaders the usual claim took 0.92 and 0.57 s, where P73 allows 0.5 s. Nothing was lost, and no answer was wrong.
The manual asks for eight idle cores for a plan, and this one had about three. Lookups and updates, which need no leader, were slow at the same time.
To tell a slower core from a crowded machine, the plan was run once more with the same programs and seed, and once at 0645641f, each on eight idle cores. Both passed, and they agree. So the crowding is the likely cause, and neither the product nor a limit was changed. The first run still counts as failed.

| Run of `handovers` | P72: the slowest claim | P73: the usual claim | The median lookup, in each 10 s of the first 90 |
|---|--:|--:|--:|
| 6f1d23cb, crowded | 1.18 s | 0.92 and 0.57 s | 41 to 93 ms |
| 6f1d23cb, eight idle cores | 0.15 s | 0.22 and 0.06 s | 4 to 6 ms |
| 0645641f, eight idle cores | 0.14 s | 0.22 and 0.06 s | 3 to 5 ms |

## What was not judged

- Commit ce717c86 changed how the blocks of a late leader are passed on, after the last pass had been built. [Three plans](check-of-the-registrars.md#runs-that-the-last-page-lacks) were run on it later.
- Only the wide check was run: not plain `arkcheck`, the workloads of `everything`, or the simulator. So P15, P37, P66 and P86 to P90 were not judged.
- The stricter judge of lost claims in `internal/lab/judge` has been run on made-up histories alone.
- The lab's liars have honest desks, so none spent more than its allowance, or bundled a claim early. None lies about a private lookup or a feed on purpose.
- No plan with followers has a rescue, so no cursor became void. `opening` and `draws` have one shard.
- The loads are 5 to 100 actions a second, with rushes of up to 2,400 claims. No ledger was large enough to keep its tree on disk.
- The manual lists [where each check is weaker than its promise](../cmd/arkcheck/README.md#where-a-check-is-weaker-than-its-promise).
