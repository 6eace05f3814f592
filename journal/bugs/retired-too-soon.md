# The runbook's change of key could halt a shard

**How it showed.** A tester of the core found it on 13 real operators, of which 4 were down. One took a new key, and its link dropped just before its signature of the epoch's last checkpoint had left.
It had the other eight, so it alone completed the certificate, and logged that its last epoch had ended. As the runbook says, it was then stopped and started with the new key. Nothing was saved in the 65 s that were watched, until the 4 were started. Nothing was lost.

**The cause.** The operator called itself retired on its own copy of that checkpoint. Its peers were still in the old epoch, in which only the old key is a peer, so the new key could not show it to them.

**The fix.** The state `retired`, and the line in the log that the runbook waits for, come only once five other seats have shown that checkpoint or a later one. One of those is honest, and hands it on.
A leaving operator already asked the other seats for their checkpoints, one at a time. It now asks all at once, since the shard may be waiting for its successor. The core's rules are as they were.

**The test.** `TestAnOperatorIsNotRetiredWhileOnlyItHasItsLastCheckpoint`, with real servers on a simulated clock.

**The cost.** Retiring can take about a second longer, and an operator that cannot reach five seats does not retire. While it is leaving, it makes a connection to each seat every six seconds.
