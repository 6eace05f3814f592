# When a disk filled, one sponsor's claims went unbilled and came out of another's quota

**It is fixed.** A tester, a model, found it.

**How it showed.** 34 claims were saved as the disk filled. Their sponsor was billed for none, and an idle one lost 17.

**The cause.** A bundle left even if [its tab](restart-spends-anothers-quota.md) could not be stored.

**The fix.** It is not sent then, and its clients go on to other seats. The operator still votes. [A recap or a new epoch](full-keep-lets-claims-out-unbilled.md) still sent it, until a later fix.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a bundle has no tab to store. `TestAKeeperMakesUpForAWriteThatFailed` in internal/server/sponsors shows that a full disk loses no bill, and `TestPaymentsThatARestartHasMissedTakeNothingFromAnIdleQuota` in internal/core/admission that an idle sponsor loses nothing.
