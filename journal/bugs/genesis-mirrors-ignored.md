# Audits, zones and mirrors ignored the mirrors of the genesis file

**Found by** a tester of the core, on 13 real processes.

**How it showed.** Every seat had gone to a newcomer at a new address. The genesis file listed two mirrors, and both were up to date. With only that file, lookups and claims worked. But `ark audit` and `ark zone` exited with 6, and a new `ark mirror` was not ready after 60 s. That broke P52 and P48, in two runs of two.

**The cause.** Those programs talk to the operators. For news of them they turned only to a server that was named with `--mirror` or `--upstream`.

**The fix.** When they reach too few operators, they ask the mirrors of the genesis file for the changes of roster, which prove themselves. That holds at any time, so also for a mirror or an `ark zone serve` that has slept through the changes.
In the same case on real processes, both commands exited with 0, and the new mirror was ready after 5.5 s.

**The tests.** `TestOperatorsThatHaveAllMovedAreFoundThroughTheMirrorsOfTheGenesisFile` in audit, and `TestANewMirrorFindsOperatorsThatHaveAllMovedThroughTheMirrorsOfTheGenesisFile`.

**The cost.** Nothing while the operators answer. In an outage, each mirror asks each of those for the whole chain every 5 s, and `ark zone serve` does so at each look. An audit or a zone takes up to 7 s longer to fail if one of them is silent.
