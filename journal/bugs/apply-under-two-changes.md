# `ark rescue apply` gave no way out to an operator under two changes that were given up

**How it showed.** A tester of the fixes applied a rescue whose surveys had all missed two changes of roster, on three operators that had followed both. The command said that the rosters were "not of this registry", and that offline keys had leaked, which none had.
One that was then started, as is advised [for one such change](apply-under-another-change.md), never rejoined, and every client that reached it stopped at a fork.

**The cause.** Two changes are as firm as a rescue, so the verifier reports a fork and not a rival. That error had no case of its own.

**The fix.** The command says not to start the operator as it is, and how to let it rejoin with an empty directory and keep. A forged plan looks the same, so it first says to ask the other operators.
It names the keep by its path. Another tester found that "the keep" could be taken for the directory that holds every shard's.

**The test.** `TestAnOperatorUnderTwoChangesThatTheRescueGivesUpIsToldApart`.

**The cost.** The exit code is 5, and not 8. Clients that have seen both chains still stop until they are handed the changes of roster, as they must at any fork.
