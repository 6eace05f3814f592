# An EPP `delete` that was told "nothing was changed" was sent by the next update

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The gateway's disk failed its syncs during a `delete`, which got 2400. The next `update` released the name.

**The cause.** The signed record was in the database although its commit had failed. Its removal failed too, and the write still counted as refused. Bulk jobs and commands took the same path.

**The fix.** A refused record that cannot be removed has an unknown outcome, unless a read shows that it was never stored. The gateway then goes on with the write. [unsent-release-is-sent-later](unsent-release-is-sent-later.md) is of the same kind.

**The test.** `TestARefusedRecordThatCannotBeRemovedHasAnUnknownOutcome` in internal/owner.
