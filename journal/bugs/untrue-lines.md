# Lines of the operator's guide were untrue

**Found by** the review of d98578b, in its part on the runbook.

**How it showed.** That review followed [the guide](../../docs/operating.md) by hand. A new key could not be read where the guide put it, and the command that certifies a mirror failed with the sample file.
Peers are probed every four seconds and not every second, clocks do matter for warrants, and an address for relays limits the operator's own lookups at once.

**The fix.** The guide says what the software does. Two of the findings were faults of the software too:

- After a halt that was repeated by mistake, `ark rescue apply` said to use `run`, and `run` said to use `apply`. `apply` now says to delete the file `halted`. `TestRescue` checks that it does.
- `ArkOperatorFallingBehind` called an operator too slow that was only waiting to rejoin. It now leaves out one that has been waiting, which `deploy/alerts_test.yml` checks.
