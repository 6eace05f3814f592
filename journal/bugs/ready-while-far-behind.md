# An operator was ready all through its download

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An operator that lacked 8,000 names passed `/readyz` after a second. Four others were then stopped, and nothing was saved for 83 s.

**The cause.** Whoever had a session was live, and a session begins from whatever checkpoint is on the disk. A peer also counted as reached if only the connection for votes was up, or none had been tried yet.

**The fix.** An operator says `recovering` while it fetches a checkpoint, has stood still short of one for 3 s, or is more than four behind by a certificate or by five peers' word. A peer is reached only while all connections to it are up, or were within 5 s. `/readyz`, `ark status` and the check before a change of roster read that one status.

**The cost.** A rolling restart waits until each operator has caught up.

**The test.** `TestAnOperatorThatIsFarBehindNeverLooksReady` and `TestAPeerIsNotReachedByVotesAlone` in internal/server/operator.
