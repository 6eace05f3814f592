# A quicker suite

**The problem.** `make test` took 1,615 s on 32 cores, and `make quick` 192 s on four, with 276 s of processor. Everybody waits for both.

All times are single runs on one machine of 32 cores, which other tests often shared. So the changes were not timed one by one on quiet cores.

## Where the time went

| Cause | How it showed | The change |
|---|---|---|
| The parts ran in turn, though tests on the real clock mostly wait | | [Three lanes](../.ci/suite). Tests that read no clock run with `SCHED_IDLE`, so they take no core from one that does |
| Each of some 260 mutations built the simulator again | 24 s of processor for each build | [One build](../internal/mutate/edits.go) has a twin of each changed function, and a variable chooses the mutant. One that changes a constant or a declaration still gets its own |
| Each mutation ran its judge again, unchanged | A rush took 105 s for both runs | Dropped. The judges are ordinary tests, which the same suite runs |
| A test with parallel subtests, which is not parallel itself, holds up all the others | The simulator's tests used 1.7 cores for their first 7 minutes | Sixty files gained `t.Parallel`, and so did the tests of open bugs and each replayed seed |
| The referee decoded an operator's whole log for each list of winners, and the collector ran often | Each was a fifth of a rush's profile | It decodes from the newest frame, and the suite sets `GOGC=300`. Together, one rush went from 43 s of processor to 30 |
| `make quick` ran its four commands in turn, with the exhaustive tests of disks | | They run together, with `GOGC=400`, and only the suite has those tests |

## The result

`make quick` took 51 s on four cores with a warm build cache, and 200 s of processor.

The suite took 1,066 s beside other work, with the tests that protocol 5 has added. That is two thirds of what it was, and the aim was half. It used 403 minutes of processor, so no order of the parts can bring it under 750 s.
The mutations now take 192 s. What is left is the simulator's 2,000 seeds and its rushes, and the client's tests under the race detector, which take 560 s and 20 GB. Those start a registry for each test, and sharing one has not been tried.

## What failed

A mutant's body was first put into a function literal at the top of the original. That does not compile where a parameter hides a package, as in `limits limits.Limits`. A twin at the top level has no such trouble.
