# A rescue undid a change of roster that was certified as the disks were lost, if nobody handed its certificate in

A model that read the documents found it.

**How it showed.** No survey knew of the change, so the rescue's roster had the old rules, or gave a seat back to a key that had been replaced.

**The fix.** The rescue's own roster makes the change. If the log proves that the change has won, the plan does that by itself. Otherwise an honest party knows of it, since nine offline keys signed the change and nine sign the rescue.
`ark rescue sign` finds the draft in that key's notes, and refuses until the plan has its certificate or its `--draft`, or until `--instead-of` declines it.

**What was not done.** The rescue still takes the version of that change, and a client that holds the change gives it up when any server shows it the rescue. With [a patch](../../experiments/recovery/skip-a-version.patch), a rescue skips a version instead.
That alone left the change undone. It also protects no client: one that has not heard of a rescue can be shown the writes that it gave up, whatever its version. And it would put a hole into a chain that four verifiers, the ledger, histories and audits take to have none.

**The tests.** `TestAChangeThatNoSurveyShowsIsInForceAfterTheRescue`, in internal/server/rescue, and `TestAKeyDoesNotUnwittinglySignARescueThatUndoesItsChangeOfRoster`, in internal/cli/govern.
