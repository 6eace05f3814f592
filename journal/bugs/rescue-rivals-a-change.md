# A rescue takes the version of a change of roster that was certified as the disks were lost

**It is open.** A model that read the documents found it.

**How it shows.** No survey knows of the change. A client that was shown it can be shown writes that the rescue gave up, and false evidence, until any server shows it the rescue.

**Why it stays.** It is [a write that no survey shows](rescue-loses-unlisted.md), of the roster's name. An honest signer of the rescue has signed the change too, but cannot learn whether liars hold a certificate of it, so to refuse on that ground would let any dropped draft block a rescue. A rescue could skip a version and follow either roster, but all four verifiers and the ledger demand that each roster follows the last. That was not tried.

**The test.** `TestARescueIsNoRivalOfACertifiedChangeThatNoSurveyShows`, in internal/server/rescue, is expected to fail.
