# After a failed read, an honest operator refused for good a claim that had won

**How it showed.** A second reader put a client into the test of [signing after a failure](signing-after-a-failure.md). The operator signed nothing, but told the client that its claim did not follow the name's last version.
A client believes a reason that five seats give, so with four liars it would have reported a saved claim as refused.

**The cause.** The fold went on as if the name had an owner. The first fix held back frames and messages to peers, but the desk answers its clients directly.

**The fix.** If the fold has failed, the turn ends before the desk hears of its verdicts.

**The test.** `TestAnOperatorThatCannotReadItsLedgerSignsNothingMore` in the simulator, with a mutation.

**The cost.** Nothing.
