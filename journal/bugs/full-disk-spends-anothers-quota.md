# When a disk filled, one sponsor's claims went unbilled and came out of another's quota

**It is fixed.** A tester, a model, found it.

**How it showed.** 34 claims were saved as the disk filled. Their sponsor was billed for none, and an idle one lost 17.

**The cause.** A bundle left even if [its tab](restart-spends-anothers-quota.md) could not be stored.

**The fix.** It is not sent then, and its clients go on to other seats. The operator still votes. [A recap or a new epoch](full-keep-lets-claims-out-unbilled.md) still sent it, until a later fix.

**The test.** `TestAClaimWhoseTabCannotBeStoredDoesNotLeave`, in internal/core/desk.
