# A liar that signed with one nonce kept every write-ahead log from being trimmed

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** One liar sent updates within its lanes, and signed all its reports with one nonce. The logs of twelve honest operators grew by about 8 GB an hour.

**The cause.** That of [the lost write](repeated-nonce-loses-a-write-in-a-rescue.md). Each new report seemed to be stored in one old frame, so each new proof kept the log from there on.

**The fix.** The same. We did not also store a part afresh once its frame is old, as was suggested. A true report pins its frame only for the bundles that it names, which lapse, and a draw's bundles would be stored twice.

**The cost.** None.

**The test.** `TestAttackOnAProofByRepeatingANonce`, in internal/lab/sim.
