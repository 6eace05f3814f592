# A rejoin could stop all writes while just nine operators had upgraded

**It is fixed.** It came with [the urging of rejoins](booted-operator-loses-the-draw.md), which has been taken out. No release had it.

**Found by** a tester, a model, on real processes of both releases.

**The cause.** The older release cannot decode a report that urges. Operators urged once nine could, and counted the one that was rejoining.

**What was tried.** Counting only live voters passed the tester's script. But in the simulator one liar could still stop the log, by urging while four honest operators had yet to upgrade.
