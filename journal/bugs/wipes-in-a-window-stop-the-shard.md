# Disks that were replaced in turn within one draw's window could stop the shard for good

**It is fixed.** It came with [the urging of rejoins](booted-operator-loses-the-draw.md), which has been taken out. No release had it.

**Found by** a tester, a model, on real processes.

**The cause.** A holder of a waiting bundle rejoined within the window, and fetched that again only into memory. Once all nine had, a restart left nobody with it, and the fold waited for ever.

**What was tried.** Writing the copy to the log passed the tester's script. But a copy may lack the holder's share, so the lost disks still added up beside liars.
