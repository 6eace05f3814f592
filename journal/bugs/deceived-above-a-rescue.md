# An operator that was deceived above a rescue did not return

**Found by** an attacker of the fix for [same-version-as-a-rescue](same-version-as-a-rescue.md).

**How it showed.** In the simulator, retired keys certified a change of roster that had been signed and dropped, and let an operator that had lost both its directories into an epoch under it. A rescue had the same version, and restarted the shard at a lower number than that epoch's.
When the operator heard of the rescue it [fell silent](handover-to-a-rescue.md), as it must. But it kept the forged ledger, and what it had signed verified under the rescue's roster.

**The cause.** A header is told from before a rescue by its epoch, and retired keys could choose any epoch for an operator that believed them.

**The fix.** An operator believes no checkpoint that is 2³⁶ or more above the last restart that it knows of, which no shard reaches in a thousand years, and no state whose epoch begins after its checkpoint. A rescue restarts twice as far on.
So the forged epoch is below the restart. All that was signed in it is void, and the operator returns as any does that has missed a rescue.

**The test.** `TestAnOperatorThatWasDeceivedAboveARescueGivesUpItsLedger` in the simulator, with two mutations. It now takes its restart's number from the code that plans rescues, and also demands that the operator's signatures are void and that it is live again.

**The cost.** Checkpoints after a rescue have numbers of twelve digits, and the numbers last for 65,000 rescues. No format changes. `ark rescue apply` takes the number from the signed plan, but a plan can be checked only by the release that made it.

**Tried against it**, by reading: mirrors and plans, which have no such bound but need five seated signers; a second rescue; and an overflow of the restart's number. Nothing gave.

**A rescue of protocol version 2** restarted only ten or twenty million on, so an operator that has not heard of it can still be led above it. The checker of the promises found that the old script, which has such a rescue, still failed.
What the operator signs there [does not verify on the true chain](framed-on-a-forged-chain.md), so all that remained was its ledger, which would not go back to a lower number. A ledger is now given up if its checkpoint is at or above the last restart,
names the rescue's roster, and does not verify under it. Its pages are set aside, and not deleted. The old script is the test's fourth case, and fails without this.
