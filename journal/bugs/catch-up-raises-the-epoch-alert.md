# An operator that was catching up reported that the epoch could not end

**It is fixed.**

**Found by** a tester, a model, who saw the alert pending after restarts.

**How it showed.** Under `promtool`, `ArkEpochNotEnding` fired for an operator that had missed a change of roster and took over ten minutes to catch up. It asks the outgoing party to keep running, though the shard has long gone on.

**The cause.** Such an operator knows the new roster before it has the new epoch, and the rule compared only those two.

**The fix.** The rule leaves out an operator that is not live. An epoch that really cannot end still raises it at the live ones, and `ArkOperatorNotLive` covers one that is stuck. It costs nothing.

**The test.** `watching.txtar` in cmd/ark.
