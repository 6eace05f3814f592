# A seat that is away at a claim's verdict bills it although another seat has

**It is open.** A model that read the code found it.

**How it shows.** Two sponsoring seats enter one claim. The second stops before the verdict, and catches up by a checkpoint. Both bill the claim. Likewise, a claim that lost while its seat was away is billed again if its client brings it back after a rescue.

**The cause.** Peers tell such a seat which of its bundles were paid for, but not what was in them.

**What a fix needs.** Peers could store the repeats of each payment, and name those too. That has not been tried.

**The test.** `TestASeatThatWasAwayDoesNotBillWhatAnotherHadEntered`, in internal/core/desk, is expected to fail.
