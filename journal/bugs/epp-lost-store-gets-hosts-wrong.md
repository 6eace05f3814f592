# After an EPP store was lost, a published host did not exist, and a deleted one was back.

**It is fixed.** It was found by a tester, a model.

**How it showed.** The first lay in a domain with no servers. The second had been deleted after its domain had moved to a plan.

**The cause.** Nothing told the first one's address from any other record. The second came from the name's old note, which the plan's newer one did not undo.

**The fix.** The note names the hosts of a domain that has no servers, and a replayed note removes the hosts that only an earlier one has shown.

**The test.** `TestAnEmptyDiskHasAPublishedHostAndNoDeletedOne`.
