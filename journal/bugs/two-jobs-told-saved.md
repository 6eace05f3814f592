# A killed job and a command with the same `--from` were both told "saved"

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A job was killed with its row pending. `ark set --from 1` settled the record and exited with 0, and so did the resumed job.

**The cause.** The record was kept both for the job and for whoever repeated the change, and neither copy knew of the other.

**The fix.** Whichever asks first is told "saved". If that is another request, it first marks the job's copy as told, and the job then gets `duplicate`. Keeping the record for its job alone was rejected: the manual promises 0 to a rerun in the same home, with or without `--resume`.

**The test.** `TestOfAJobAndACommandThatFollowOneVersionOnlyOneIsToldSaved` in internal/cli/bulk.
