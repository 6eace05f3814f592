# A drafted claim of a released name is refused until the roster is amended

**It is open.** Nothing is lost: the write is refused, with a message that names the amendment. `Claim`, the command line and the gateways are not affected.

**Found by** the plan `upgrade` of [the wide check](../wide-check.md), with seed 561196. It broke P40 with 17 such refusals.

**The cause.** `DraftClaim` and `Record.Next` see only the release. Below revision 3 a registry takes only format 1, since older readers know no other. From revision 3 on it takes a claim of a released name only in format 2, or the new holder would pass for the former one.
A name that was released before the amendment has the same record before and after it. So no function of that record alone can suit both.

**What was weighed.**

| Way | Why not |
|---|---|
| Draft format 1 after a release with no date | The plan would pass. But those names would then be refused for good after the amendment, in place of all being refused until it |
| Take format 1 after such a release under revision 3 | Their next holders would get the names that are delegated into them |
| Have a looked-up record remember its registry's format | It would only keep old programs running, and not those that read a record from a file |

**What to do.** Amend the roster, which is a step of the upgrade. Until then, give the draft to `Client.Complete`, or start the claim with `record.After` and the roster's `RecordFormat`. The wide check's owners now do the second, and the plan goes on through the amendment.

**The test.** `TestDraftClaimTakesAReleasedNameBeforeTheAmendment` in client is expected to fail. The one beside it shows the other way.
