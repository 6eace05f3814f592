# One liar could spend six cores of every operator on signatures

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** A report with a batch to itself has 112 bytes and takes 47 µs to verify, and a peer could send 16 MiB/s of them. An unsigned roster took a mirror 0.8 ms, and was never fined.

**The cause.** A peer's budgets counted messages and bytes, and not signatures. A mirror forgave any error that mentioned an unknown roster.

**The fix.** A peer's message counts as at least 1,000 bytes for each signature. A bad change of roster is always fined.

**Tests.** `TestALiarCannotHaveSignaturesCheckedWithoutLimit` and `TestAForgedRosterIsAForgeryWhateverRosterItsCertificateNames`.

**The cost.** A channel allows 8,400 signatures a second. An honest peer needs about 1,500, which is worked out from the limits and not measured in a full landrush.

**Tried against it.** The count was compared with all that `Node.Verify` checks. A batch was not counted, so batches and reports together got twice the budget. Now it is.

**A second reader** compared the count again with all that an operator verifies, changes of roster included, and found nothing that is left out.

**What is left.** By arithmetic a liar can still take a little over one core.
