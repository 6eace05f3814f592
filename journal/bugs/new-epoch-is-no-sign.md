# The runbook had an outgoing key stopped too soon, which halted the shard

**Found by** a tester of the core, who followed "A new key for the same operator" while four operators were down.

**How it showed.** A peer restarted while the change was being signed. `ark status` then showed the new roster, and eight operators in a new epoch, which was the runbook's sign to stop the old key.
The new key stayed `starting`, and no claim was saved until the old key was started again. Nothing was lost.

**The cause.** Every restart ends an epoch, so that epoch was still the old roster's. `ark status` shows the newest roster that is known, and not the roster of the epoch.

**The fix.** The runbook goes by the roster of the peers' epoch, which is in their metrics and their logs. It has the old key kept until the new one is live, and says how to recover from stopping it too soon.

**The test.** None, since only words have changed. With the same restart, the tester's script halted the shard in both runs that went by `ark status`, and did not in the one run that went by the logs.

**The cost.** An operator whose own log does not give the sign has to ask its peers.
