# Submitting one change of roster could enact another

**It is fixed.** A tester, a model, found it.

**How it showed.** `ark roster submit` of a replacement was killed before it had sent anything. The parties dropped that draft, and signed a change of the rules for its version. Submitting that from the same home had the dropped replacement certified.

**The cause.** The first command stored its record as pending, and the second finished it as it would any name's write.

**The fix.** A change of roster is never stored as pending, and one that an earlier release has left is ignored. The draft's file is its durable copy, and submitting that again is safe. A draft that has reached the operators can still win its version.

**The test.** `TestSubmittingOneChangeOfRosterNeverEnactsAnother`, in internal/cli/govern.
