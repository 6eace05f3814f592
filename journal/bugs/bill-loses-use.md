# An operator that caught up by a checkpoint did not bill all the claims that were under way

**It is fixed.** A model that read the documents found it.

**How it showed.** A kill lost 238 of 2,000 claims from a bill, and so could any catch-up by a checkpoint.

**The cause.** The seat never sees the blocks in which its last bundles were paid for, and a checkpoint does not name them.

**What was tried in vain.** With [the tabs on disk](restart-spends-anothers-quota.md), the desk worked the payments out from its allowance. That shows only a sum, and nothing once it has been full. It took a search for tabs that add up, a rule for payments that [may be another sponsor's](crash-bills-the-wrong-sponsor.md), and a correction of wrong guesses, and still billed as few as 1,980 of 2,000. All of that is deleted.

**The fix.** A tab is billed when an honest operator has seen the log charge for its bundle, and at no other time. Every operator stores each seat's last 512 payments before it signs a checkpoint, and a seat that returns asks for its own. It believes five peers. Every checkpoint has five honest signers, so liars can neither hide a payment nor invent one.

**The cost.** There are two new messages, which earlier releases ignore, so a bill can be short until five honest peers have this one. If claims are rationed, each operator replaces `quotas` before it signs a checkpoint that has a payment, and that file grows by up to 53 kB. The delay was not measured.

**What it does not cover.** A keep that is lost without a backup takes its bills with it. A seat that has not seen a peer's bundle cannot know that the peer entered the same claim first, so both may bill it.

**The tests.** `TestUseIsBilledThoughTheAllowanceIsFullAgainWhenTheSeatReturns` and `TestBillsAndQuotasAreExactThoughTheSeatStopsUnderLoad`, in internal/server/operator.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so the tabs and the peers' stored payments are gone.
