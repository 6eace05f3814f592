# A gateway that was killed forgot the changes of roster

**How it showed.** `ark dns`, `ark updates`, `ark watch` and `ark zone serve` came back from a kill with the roster of their last orderly exit, and trusted every key that had retired since.

**The cause.** The roster was stored only as a command ended.

**The fix.** A command looks every 100 ms whether it has followed a change, and stores it. A second reader found `ark audit` and `ark zone` still waiting for their end, which can be hours away. They now do the same.

**The tests.** The script `killed`, on real processes, and `roster_memory_test.go` in `internal/cli`. None is for `ark audit` or `ark zone`.

**The cost.** One timer.

**An independent attack.** It read every command that follows the roster, and found none that waits for its end. A kill within those 100 ms leaves what a kill just before the news would.

**What is left.** A kill within 100 ms of the news still loses it. So does a home that cannot be written to, of which the command warns.
