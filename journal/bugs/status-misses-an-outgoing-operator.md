# `ark status` did not say that an outgoing operator awaited a vouch, while its shard stood still

**It is fixed.** A model found it by reading.

**How it showed.** With real servers in one process, one operator of four was down, and another's machine booted just after its key had been replaced. The epoch could not end without that one. `ark status` showed its seat as unreachable, and said nothing of a person.

**The cause.** The command asked only the keys of the newest roster.

**The fix.** While no operator of a shard shows a checkpoint under the newest roster, `Status` also asks each key that this roster has replaced, at its old address. The command shows its state, and what to type there. `--json` has it as `outgoing`.

**The cost.** In that time `Status` takes up to three seconds longer if the old address is silent. Once the shard has taken the roster up, the outgoing operator is no longer shown, so its party still reads `retired` from `/readyz`.

**The test.** `TestStatusShowsAnOutgoingOperatorThatAwaitsAVouch`, in internal/cli/read.
