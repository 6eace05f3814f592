# Go's `Reclaim` saved its record, and called it lost

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The client heard of a change of roster during the call, and a co-owner edited the name before it ended.

**The cause.** The call went round again, saw a later version, and did not ask whether its own record came before that.

**The fix.** It follows the hash links back to its own record, as `Claim` does.

**The cost.** A read of history, in that case only.

**The test.** `TestAReclaimThatIsSavedAndOvertakenIsNotCalledLost` in client.
