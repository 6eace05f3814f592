# An operator that was away through eight replacements waited for ever

**How it showed.** It went on listening only to the roster of its own epoch, in which its four remaining peers were silent. The registry stopped, though nine honest operators were running.

**The cause.** An operator could not tell whether an old roster's epoch had ended, so it had to keep to the outgoing keys for as long as five were seated.

**The fix.** Since [changes cannot outrun a shard](bug-stranded-shard.md), it can tell: two changes end its epoch, and it turns to the newest roster. A first cure, which had it turn from one roster to the other and back, is gone.

**The tests.** `TestAnOperatorReturnsAfterEightReplacements` in the simulator.

**The cost.** Nothing.
