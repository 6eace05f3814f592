# An operator that gives up a false roster does not always come back unharmed

**It is closed by the cure of [two-ends](two-ends.md), and what is left takes five faulty keys.** Nothing that was saved is lost, and no answer is wrong.

**Found by** the fixers of [misled-laggards](misled-laggards.md) and [there-and-back](there-and-back.md), of which it is what remains. Only the simulator has shown it.

**How it shows.** An operator has been cut off through a change of key, and the retired key and the liars have led it to a rival of that change.

1. It hears the true change, stores that, and is killed before its next frame. It starts with its memory lost, and needs nine others to let it back in. Beside four silent liars there are only eight. By reading, so does one that is restarted with the true `genesis.rosters` before it has heard the change.
2. It is shown a second rival before the true change. It then stays out until the next change of roster. That takes a replacement which was signed and dropped.

**The causes.** In the first case the log's last signature no longer verifies, and the operator takes the log for another registry's. In the second, its frames have room for one roster that it has left, so after two it cannot tell under which it has spoken.

**What was considered.** The operator could keep a log whose frames name a rival. But one that had lost its disk, and had then been let into the false chain, would come back as if it remembered all that it had said under the true one, and could contradict that.
To forget is safe. For the second case the frames could list every roster that was left. That changes the log's format, and has not been built.

**Why it is no longer a bug.** Both cases begin with a certified rival. [There can be none](dropped-replacement.md) once a new roster has begun with no call. Otherwise it takes the outgoing key beside four liars while that key still counts, or two retired keys.

**The tests** say what holds even then. In `TestALaggardThatIsKilledAsItLeavesARivalRejoins` the operator signs nothing until nine others have let it in. In `TestALaggardReturnsFromTwoRivalsAtTheNextChange` it says nothing under that version, and returns with the next.
The second takes its two rivals from separate runs, so it does not show that four liars and one retired key could have both certified.
