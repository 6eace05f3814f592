# A change of roster stopped lookups for the rest of a window

**It is open** beside liars, and with several shards. Otherwise it is fixed, but for a few seconds. No release had it.

**How it showed.** In `checks/draws-faults.json` a key was replaced just as a window began. No lookup or update was answered for 10 s, and one lookup was refused. The simulator's test of a change in mid-window had looked only at the claims.

**The cause.** Readers take statements only under the newest roster, so nothing can be read from when a change is certified until the epoch ends. No epoch ends in a window. A window may have 60 checkpoints, and liars could have [extended](liars-window.md) it by 120.

| Cure | Verdict |
|---|---|
| End the window at once | Whoever holds a signed change could hand it in at the bell, and have the first draw after one checkpoint |
| Drop the window, refund it, and let the claimants seal again | The replaced key and four liars could read all that was dropped, and enter rivals |
| Let the change wait at the gate, as claims do | The gate would begin the next window before anyone knew that it had let a change through |
| **Take a change only while 3 to 5 checkpoints are left, and extend no window after one** | Chosen. Operators already put changes off, and seats already bundle them again until they are taken |

With fewer than three left, the change is reported only after the next window has begun, which is the worst case again.

**What is left.** The windows of other shards do not end with those of the shard that holds the roster, so each of those pauses for up to one plain window. So does that shard, if liars who were handed the change keep their good bits back until the next window.

Liars need not even hold the change. Some hundreds of milliseconds pass between its good bits and the five reports that tell the log of it, and a [feigned absence](liars-window.md) at a checkpoint in between has the window begin again. In the simulator that worked at four of six moments, and stopped lookups for 19 s under a window of 30 checkpoints.
Two cures were weighed: to grant no wait in a window's last five checkpoints, and to take all waits back once the roster has changed. Each can keep honest claims out of a draw, which is for good, to save some seconds of lookups. Neither was taken.
Nor was a third: reports could say that a change has been marked good, so that the log hears of it sooner. That changes the reports and the fold's state, and helps neither with other shards nor with liars who keep their good bits back.

**The tests.** `TestAFeignedAbsenceDoesNotStopLookupsAfterAChangeOfRoster` is expected to fail. The others are `TestAChangeOfRosterInAWindowStopsLookupsOnlyBriefly`, `TestAWindowWaitsForNobodyOnceTheRosterHasChanged` and `TestAChangeOfRosterOutlastsAWindow`.

**A cure that passes the test is not kept.** Operators [put a change off while a claim is about to be stuck](../../experiments/progress/change-in-a-window.patch). By reading, liars could keep such claims coming, and complete each just in time. That spends none of their waits, so they could put off their own replacement until the draws were over.

**What to try next.** A change that replaces no key, as in the test, could take over in mid-window. That needs an epoch to end in a window, [as one now can for a rejoin](booted-operator-loses-the-draw.md).
