# A repeated `ark claim --job` was refused once its name server's name had been released

**Found by** a tester, a model, with real processes. No release had it.

**The symptom.** `ark claim shop '@ NS ns1.host.ark.' --job w` was saved, and then host.ark was released. The same command now exited with 2 and "nothing was written", though every run of a job is to be told its version.

**The cause.** A claim checks its name servers first, and seeks its id only after it has been sent, since a plain lookup would give a free name away.

**The fix.** If that check objects, and a hiding lookup shows that the name has been claimed, the command seeks the job's id before it refuses. A claim that passes the check costs no more than before.

**The test** is `TestAJobsClaimIsToldItsVersionThoughItsServersNameHasBeenReleased`.
