# A retry applied a change twice, and erased another write

**Found by** the review of d98578b, in its part on writing.

**How it showed.** `ark revert` ended with an unknown outcome. An ACME client's `ark add` finished that write and saved its own. Run again, as advised, the first command undid the wrong change.

**The cause.** A command that finished another's pending write kept no trace of it.

**The fix.** It leaves a note of the other's intent. If the repeated command would change anything, it writes nothing, says which version it was saved as, and exits with 3. It does so once, since the owner may mean to make the change again.

**Tried against it.** The first cure covered only `set`, `edit` and `revert`. A repeated `remove` still erased a later record, a repeated `add` brought back a removed one, and a repeated `release` gave up a name that had been claimed again.
The rule now holds for every change. [An `edit`](edit-applied-twice.md) and [a claim](claim-repeated.md) were the last to be covered.

**The tests.** `TestACommandThatAnotherHasFinishedIsNotAppliedAgain` and `TestACommandThatAnotherHasFinishedSucceedsIfItsChangeStillStands`.

**The cost.** A script that never repeats a command whose outcome was unknown fails once, with 3, when it next runs that very command.

**An independent attack.** On real processes, with every sync slowed down, a `revert` and a `set` were killed at random and repeated in any order until each said what had become of it. In 227 rounds with 117 kills, no change was made twice or lost.
But a repeated `transfer` whose first run another command had finished exited with 5, "refused", once the buyer had written. It now says which version it was saved as: `TestACommandThatAnotherHasFinishedIsNotReportedAsRefused`.

**What is left.** The note is in `--home`, so a retry from another home is a new command. `--from` guards against that.
