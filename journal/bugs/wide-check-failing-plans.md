# Plans of the wide check broke timed promises on crowded cores

**It is no bug**, as far as these runs show. A model that read the documents listed it: `followers`, `years` and `handovers` had each failed once, and `leaks` had been left out of the last pass.

Each was run again with the seed of that pass, pinned to eight cores. No limit or load was changed.

| Plan | Seed | Commit | Result | The earlier failure |
|---|--:|---|---|---|
| `followers` | 954821768 | 141ac120 | passed | It had six cores, and [keeps seven busy](../last-check.md). Here none of 24,033 calls [ended late](late-calls.md). |
| `years` | 954821768 | 141ac120 | passed | It had three cores, and [needs over seven](../last-check.md) once each new client verifies some 260 changes of roster. |
| `leaks` | 954821768 | 141ac120 | passed | It had not been run. |
| `handovers` | 664919 | 141ac120 | **P72: the slowest claim took 4.02 s** | It had [shared its cores with six other plans](../check-of-the-opening.md). |
| `handovers` | 664919 | e46387c0 | passed; the slowest claim took 0.15 s | |

**The new failure.** The machine's load average was about 165 then, on 32 cores with one disk, and 40 to 70 in the run that passed. The recording shows calls of every kind, reads too, taking about a second from before the first restart. One sound leader was deposed as too slow, and the slow claims all fell in the first 13 s of the episode. That fits a crowded machine. But the two runs also differ by the removal of [a cure in the core](booted-operator-loses-the-draw.md), so the cause is not proven.
