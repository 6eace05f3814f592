# A small mob could shut the desks while their windows were narrow

**How it showed.** This was a fault of the fix for `slow-link`, which an independent attack found before any release. With one honest operator 450 ms away and four liars silent, 64 addresses had 95% of honest tries refused. Twenty claims took 32 s, where they took 2.6 s with no mob.

**The cause.** A desk's room shrinks with its window, and the narrowest holds only twenty of the largest envelopes.

**The fix.** While claims wait, there is half a window of spare room, for one small claim of each source that holds nothing. A first cure let such a source displace others, and [was taken back](displaced-claims.md).

**The tests.** `TestAttackByAMobOnNarrowWindows` in the simulator, with a mutation.

**The cost.** A desk under a mob may hold half as many claims again.

**Tried against it.** The first cure gave way twice. The spare room was proposed by the reader who broke that, and so is not covered by that attack.

**What is left.** By arithmetic, 240 addresses with the smallest envelopes fill the narrowest window and its spare room, and cannot be told from a crowd. Honest claims then get in by chance. That is [a limit](../../docs/security.md#overload-and-floods).
