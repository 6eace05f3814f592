# An operator that only waited its turn to rejoin called for a vouch

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The third machine of a busy shard to boot said "A PERSON IS NEEDED" beside twelve live peers, and then rejoined unaided.

**The cause.** It called after 4 s, and a rationed rejoin takes 30 checkpoints.

**The fix.** It does not call while the log has its request, a quorum is present, and checkpoints keep coming. When an intact disk may vote is unchanged.

**The test.** `TestAnOperatorThatIsBeingLetInCallsForNobody`.
