# A busy name's next update waited for the log, once five operators had been paused in turn

**It is fixed.** Nothing was lost.

**Found by** a tester, a model, on real processes.

**How it showed.** For 24 s each leader was paused as it came, with its next two successors. Updates of busy names took 14 s or timed out, while those of other names took 3 s at most.

**The cause.** An operator that resumes meets a name's versions out of order, and cannot check one whose predecessor it has not marked. Every later version then fails likewise. [Bundling the version before](next-version-in-a-standstill.md) helps only an operator that is one behind.

**The fix.** A seat whose client's update is held up also sends its peers the certificate of the version before. An operator marks an update good on such a certificate, and so can check the next. In one run of the tester's case, the longest update took 3.5 s.

**The cost.** A seat sends up to 50 certificates a second while the log stands still. Operators of release 691265f4 ignore them.

**The test.** `TestOperatorsThatHaveMissedSeveralVersionsHelpWithTheNextWhileTheLogStandsStill` in the simulator, with a mutation.
