# After a rescue, a repeated claim took the version of its own home's saved write

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left out a claim and the update after it. The same claim was made again before `ark renew`, and the update could not be put back. An EPP create did the same, and `ark updates` did so to an update of its own.

**The cause.** The guards of [commands](change-rivals-a-left-out-write.md) and of [the EPP gateway](epp-note-rivals-a-saved-write.md) compared the newest record with the home's certificates. A claim reads no record first.

**The fix** is [one guard for every write](updates-buries-a-write-behind-a-gap.md). It looks a name up before claiming it if the home has a certificate of that name, which also brings the news of the rescue.

**The cost.** One more lookup for such a claim.

**Since then** [one guard for lost writes](next-write-takes-a-lost-version.md) has replaced this one, and only `ark submit` puts a write back. The tests are `TestNoWriteTakesTheVersionOfALostOneUntilThatIsRestoredOrGivenUp` in internal/cli/own, which has a claim, `TestNoUpdateTakesTheVersionOfALostWrite` in internal/gateway/updates, and `TestNoCommandTakesTheVersionOfALostWrite` in internal/gateway/epp.
