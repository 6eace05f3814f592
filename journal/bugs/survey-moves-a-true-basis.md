# The referee took a true basis in a liar's survey for a forgery

**It is fixed.** The fault was the simulator's.

**Found by** a tester, a model.

**How it showed.** Seed 686 failed at 1fe68b39: "a liar's survey changes what the disk of operator 0 of shard 0 proves".

**The cause.** One envelope was in several lanes, and due in two blocks running. The operator had opened only the first of those. The liar moved that block's basis to the next, where it was true as well: a basis is checked against its envelope, whatever its height. So the replay got further, and found an update that the log had decided and that was not yet certified. That update went on to win.

**The fix.** The referee lets a survey add a record only through a moved basis. It does not take the replay's word that the basis is true: the record must go on to win its slot. All that the honest disk proves alone must stay as it is.

**The test.** `judgeProofs` and `judgeForetold` in internal/lab/sim, in every run.
