# Four mutations each removed two guards, so neither guard was shown to be needed

**It is fixed.** Each of the eight edits now fails a test by itself.

**Found by** a model that read the documents.

**How it showed.** In its earlier form, with one edit, only "taking a spoilt envelope for the true one" is caught. That is restored. The other three stay as pairs, since the second guard stops the same attack. Five of their six edits failed no test of the desk, the lanes or the world, so those have new tests. Each row was run with its edit alone.

| Guard | The test that fails without it |
|---|---|
| A twin has a key of its own | `TestAttackByRushingASpoiltCopyToEverySeat` |
| A seat does not rely on its bundle of a twin | `TestASeatDoesNotRelyOnItsOwnBundleOfASpoiltCopy` |
| `FinishWithin`; `Leeway` | It went with the brake, which [the windows](../windows.md) have replaced |
| Recaps wait for longer than copies; blocks have a budget of their own | `TestARetransmissionLeavesHelpForBlocksAtOnceAndForCopiesBeforeTheNextRetransmission` |
| The seat counts what it has sent | `TestWhatASeatHasSentIsNoPartOfItsAllowance` |
| A quota counts what it holds | `TestHowTheAllowanceIsDivided` |
