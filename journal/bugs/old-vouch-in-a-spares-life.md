# An old vouch, or a shared boot, let an operator vote in a spare's life

**It is fixed.** It came with protocol 5's lives, and was never released. A tester, a model, found it by reading.

**The promise.** If a second process has rejoined from an empty disk, [the first can harm no write](../../docs/security.md#a-key-that-runs-twice).

**How it showed.** In the simulator, a spare rejoined beside a running operator. Only liars heard the spare's votes, and the first machine's new request was lost. After 7 s the first machine voted in the spare's life, and the key contradicted its own report. That happened in two settings, and not in a control without either:

| The setting | The cause |
|---|---|
| The first machine had been vouched for earlier in its run, as after any power cut | A vouch says that the key has run nowhere else, and it counted until the process ended, which may be months later. |
| Both processes had one boot, as two containers on one host do | An operator took every request with its boot's name for its own. On a system with no notes, all machines had the same name. |

The simulator's storms had assumed both away: a spare's start took the vouch back, and gave the spare another boot. The server did neither. The case was not staged on real processes, where an honest peer that has heard the spare stops the first machine before it votes.

**The fix.** A vouch ends when the operator ceases to be proven. The name of a boot also covers the directory of the notes in memory, and is random where there are none. A restart that keeps its note keeps both its name and its right to vote, so no procedure needs a further vouch, except [an upgrade in the middle of a rejoin](../check-of-late-fixes.md#an-upgrade-in-the-middle-of-a-rejoin).

**What is left.** A vouch must stay true until the operator has been let in. Whoever vouches, and starts a spare before then, has made it false.

**The tests.** `TestAVouchEndsWithTheGrantThatFollowsIt` and `TestOnlyProcessesThatShareTheirNotesShareABoot`, in internal/store/custody.
