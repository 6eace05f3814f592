# From a far machine, a change of roster was refused for want of live operators

**It is fixed.** A tester, a model, found it.

**How it showed.** With round trips of 700 ms, `ark status` showed 13 live, and `ark roster submit` said every time that 0 were.

**The cause.** The roll call had 2 s for TCP, TLS and the reply, and took a seat that had yet to answer for one that is down.

**The fix.** The roll call has no limit of its own, and waits as `ark status` does. Beside an operator that never answers, a submit takes a second longer.

**The test.** `TestAChangeOfRosterCanBeSubmittedFromAfar`, in client.
