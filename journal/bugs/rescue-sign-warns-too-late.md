# `ark rescue sign` told of a change of roster only once other keys were bound to the plan

**It is fixed.** A tester, a model, found it.

**The cause.** `--review` skipped [that check](rescue-rivals-a-change.md).

**The fix.** With `--key` it makes the check, and the guide has every party do so before any signs.

**The test.** `TestAKeyDoesNotUnwittinglySignARescueThatUndoesItsChangeOfRoster`, in internal/cli/govern.
