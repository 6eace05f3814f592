# After a rescue, `ark renew` held back the claim of a released name for its server's name, and a stranger took it

**It is fixed.** A tester, a model, found it on real processes, as what the cure of [renew-waits-in-a-ring](renew-waits-in-a-ring.md) had left. No release had it.

**The cause.** Only version 1 counted as a claim.

**The fix.** Any write to a name that is free counts as one.

**What is left**, by reading: a claim that includes a manager's name still waits for that name.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. No write waits for its server's name: `TestALostWriteThatIsSubmittedAgainDelegatesToNoStranger` in internal/cli/own submits one whose server's claim has not come back.
