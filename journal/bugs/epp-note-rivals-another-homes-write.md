# After a rescue, an EPP gateway's note took the version of another home's write

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left out version 2, from another home, and the gateway's version 3. An `info` had the gateway write its note as version 2, and both were lost.

**The cause.** [The guard](epp-note-rivals-a-saved-write.md) looked only for a certificate of the next version.

**The fix.** The gateway writes no note unasked while its home has a certificate beyond the next version.

**The cost.** Commands wait too, since [one guard](updates-buries-a-write-behind-a-gap.md) has replaced this one. If the other home never renews, `ark renew --give-up` ends the wait.

**Since then** [one guard for lost writes](next-write-takes-a-lost-version.md) has replaced this one, and only `ark submit` puts a write back. `TestNoWriteTakesTheVersionBeforeALostOne` in internal/cli/own shows that the guard sees past a gap, and `TestNoCommandTakesTheVersionOfALostWrite` in internal/gateway/epp that the gateway has it. No test tries a note that is written unasked.
