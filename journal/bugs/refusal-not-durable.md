# A power cut could bring back a write that was reported as unwritten

**Found by** the review of d98578b, in its part on writing.

**How it showed.** A trace of a refused command showed the file `pending` removed with no sync. After a power cut, the next command would have sent that record without a question.

**The cause.** Writing the file was durable, and removing it was not.

**The fix.** `files.Remove` syncs the directory. That is one more sync for each write.

**The test.** The script `unwritten` looks for the sync with strace, and is skipped where there is none. No power has been cut.

**Tried against it.** A second reader followed every path that says "nothing was written" once the record is stored, an interrupted `--at` included. All remove it in this way.

**An independent attack.** It looked, by reading, for a way in which one server's word could make a command forget a record that has left. A lookup fails only with a temporary refusal, and a permanent one takes five seats.

**What is left.** If the removal itself fails, the command reports that error beside the refusal, and the record stays pending.
