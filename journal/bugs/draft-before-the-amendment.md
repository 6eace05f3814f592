# A drafted claim of a released name was refused until the roster is amended

**It is fixed.** Nothing was lost: the write was refused, with a message that names the amendment.

**Found by** the plan `upgrade` of [the wide check](../wide-check.md), with seed 561196. It broke P40 with 17 such refusals.

**The cause.** `DraftClaim` and `Record.Next` see only the release. Below revision 3 a registry takes only format 1, since older readers know no other. From revision 3 on it takes a claim of a released name only in format 2, or the new holder would pass for the former one.
A name that was released before the amendment has the same record before and after it. So no function of that record alone can suit both.

**What was weighed.**

| Way | Why not |
|---|---|
| Draft format 1 after a release with no date | The plan would pass. But those names would then be refused for good after the amendment, in place of all being refused until it |
| Take format 1 after such a release under revision 3 | Their next holders would get the names that are delegated into them |
| Have a looked-up record remember its registry's format | This was chosen in the end, since it is the only way that suits both |

**The fix.** A release that a `Client` returns is marked with its registry's format, which `Record.Next` follows. A record that is read from a file has no registry, so its draft still needs `Client.Complete`, or `record.After` with the roster's `RecordFormat`.

**The cost.** A copy of each release that is read before the amendment.

**The test.** `TestDraftClaimTakesAReleasedNameBeforeTheAmendment` in client.
