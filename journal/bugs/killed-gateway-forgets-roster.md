# A gateway that was killed forgot the changes of roster

**Found by** the review of d98578b, in its part on reading, and also in that on writing.

**How it showed.** `ark dns`, `ark updates`, `ark watch` and `ark zone serve` came back from a kill with the roster of their last orderly exit, and trusted every key that had retired since.

**The cause.** The roster was stored only as a command ended.

**The fix.** A command stores each change before it follows it, as operators and mirrors do. A first cure looked for news every 100 ms, and a reader of this page saw that a kill in that time still lost a change on which the command had acted.
Another had found `ark audit` and `ark zone` still waiting for their end, which can be hours away. They now store it at once too.

A verifier used to store the whole chain for each change of a list, and the home verifies the chain again at each store. So a new mirror of an old registry did work that grew with the square of the number of changes. A list now takes effect in one step, and is stored once.

**The tests.** The script `killed`, on real processes, `TestARosterIsRememberedBeforeTheCommandActsOnIt` and `TestAListOfChangesIsStoredOnce`. None is for `ark audit` or `ark zone`.

**The cost.** The news takes effect only once all of its list is verified and on disk.

**An independent attack** on the first cure read every command that follows the roster, and found none that waits for its end. Nobody but its author has attacked the second.

**What is left.** A command whose home cannot be written to warns, and follows the change all the same, since to refuse it would leave the command with retired keys at once. It then starts again from the roster that it was handed.
