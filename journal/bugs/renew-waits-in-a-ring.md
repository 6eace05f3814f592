# After a rescue, `ark renew` never put back two claims that had their name servers in each other

**It is fixed.** It came with the cure of [renew-delegates-to-a-free-name](renew-delegates-to-a-free-name.md), and no release had it. A tester, a model, suspected it from the code, and an in-process test showed it.

**How it showed.** A program claimed two names, each with its server in the other, and a rescue left both out. Each waited for the other, so `ark renew` exited with 6 every time.

**The cause.** Every write waited for the names of its servers. For a claim that is the greater risk, since anybody can take its whole name meanwhile.

**The fix.** A claim does not wait. It is put back with a warning.

**The cost.** Such a name is delegated to a free one until that is back too.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. No write waits for its server's name: `TestALostWriteThatIsSubmittedAgainDelegatesToNoStranger` in internal/cli/own submits one whose server's claim has not come back.
