# An operator that was away through eight replacements waited for ever

**Found by** the review of d98578b, which reproduced it from a weakness that the project had already admitted.

**How it showed.** It went on listening only to the roster of its own epoch, in which its four remaining peers were silent. The registry stopped, though nine honest operators were running.

**The cause.** An operator could not tell whether an old roster's epoch had ended, so it had to keep to the outgoing keys for as long as five were seated.

**The fix.** Since [changes cannot outrun a shard](stranded-shard.md), it can tell: two changes end its epoch, and it turns to the newest roster. A first cure, which had it turn from one roster to the other and back, is gone.

That was only half of the cure, though this page first called it the whole. A real operator whose peers had new addresses never heard of the changes, and so went on waiting: see [told-by-nobody](told-by-nobody.md).

**The tests.** `TestAnOperatorReturnsAfterEightReplacements` in the simulator, which has no addresses. The other page has the tests with real servers.

**The cost.** Nothing.

**Tried against it.** A second reader ran 20 variations in the simulator. The operator was away through 1, 2, 3, 5 or 8 replacements, each with an update. It came back plainly, as the first leader, with five crashes on the way, or with an empty disk.
The liars were silent, except beside the empty disk. It always took part within 30 s, and the next update was saved. The core's code was not read.
