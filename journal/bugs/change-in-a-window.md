# A change of roster stopped lookups for the rest of a window

**It is fixed** for a registry of one shard, but for a few seconds. No release had it.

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

**The tests.** `TestAChangeOfRosterInAWindowStopsLookupsOnlyBriefly`, `TestAWindowWaitsForNobodyOnceTheRosterHasChanged` and `TestAChangeOfRosterOutlastsAWindow`.
