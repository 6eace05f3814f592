# A rescue undoes a change of roster that was certified as the disks were lost, if nobody hands its certificate in

**It is open.** A model that read the documents found it.

**How it shows.** No survey knows of the change. A client that was shown it can be shown writes that the rescue gave up, and false evidence, until any server shows it the rescue.

**What is fixed.** It cannot happen unnoticed. Nine offline keys signed the change and nine sign the rescue, so an honest party has signed both. `ark rescue sign` finds the draft in that key's notes, and refuses until the plan has its certificate or `--instead-of` names it.

**Why the rest stays.** It is [a write that no survey shows](rescue-loses-unlisted.md), of the roster's name. No signer can learn whether liars hold a certificate, so to refuse for good would let any dropped draft block a rescue.

**What was tried.** With [a patch](../../experiments/recovery/skip-a-version.patch) to the Go verifier and the ledger, a rescue skips a version. No version then has two records, and the marked test passes. But the patch's own test shows that the change is undone all the same, since the plan cannot know what it was. Three tests of `cert` fail, two of them on its vectors, and by their code all released clients would refuse such a rescue.

**The tests.** `TestAKeyDoesNotUnwittinglySignARescueThatUndoesItsChangeOfRoster`, in internal/cli/govern, passes. `TestARescueIsNoRivalOfACertifiedChangeThatNoSurveyShows`, in internal/server/rescue, is expected to fail.
