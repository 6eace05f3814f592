# In an idle registry, several EPP deletes of one domain's hosts timed out behind each other

**It is fixed.** 691265f4 did not have it.

**Found by** a tester, a model.

**How it showed.** Of five deletes at once, three got 2304, and an `info` got 2400.

**The cause.** [The wait for two checkpoints](epp-delete-in-a-standstill.md) began only once a delete had its domain's turn, so each took ten seconds of its own.

**The fix.** Checkpoints count from the command's arrival, so the waits overlap.

**The cost.** None. The first delete still keeps the domain's turn while it waits, which is up to twelve seconds beyond `--timeout` in a standstill.

**Since then** that wait and its test have gone. A delete now waits for one new checkpoint, again in its domain's turn. In one run on an idle registry, five deletes at once all succeeded, in 4.4 to 6.5 s. No test guards this, since a registry is slow to fall idle.
