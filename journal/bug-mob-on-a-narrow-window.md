# A small mob could shut the desks while their windows were narrow

**How it showed.** This was a fault of the fix for `slow-link`, which an independent attack found before any release. With one honest operator 450 ms away and four liars silent, 64 addresses had 95% of honest tries refused. Twenty claims took 32 s, where they took 2.6 s with no mob.

**The cause.** A desk's room shrinks with its window, and the narrowest holds only twenty of the largest envelopes.

**The fix.** A source that holds nothing displaces the last claims of the queue, if their sources hold twice what it asks for. The twenty claims then took 8.7 s.

**The tests.** `TestAttackByAMobOnNarrowWindows` in the simulator, with a mutation.

**The cost.** A large claim that has been taken can be refused after all, before it is bundled.

**What is left.** By arithmetic, 160 addresses with the smallest envelopes fill the narrowest window, and cannot be told from a crowd. Honest claims then get in by chance.
