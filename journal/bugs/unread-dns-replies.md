# Replies that nobody read could take gigabytes of a DNS gateway

**Found by** [the first attacker outside the core](../attacks-on-the-fixes.md#outside-the-core).

**How it showed.** By reading, and then in one process over pipes. One address sent 32 queries on each of its 128 connections, for a name of its own with a reply of 60 KiB, and read nothing. The gateway's heap grew to 261 MiB. Eight addresses can fill the connections of a port, and there are up to three ports.

**The cause.** [Charging a reply by its size](unread-replies.md) comes after the reply has been made, and a whole burst is let in before that. Nothing bounded the bytes that waited.

**The fix.** A stranger's connection may have 256 KiB of replies waiting. Beyond that it is closed, or over HTTPS the request gets 429. The same attack then left 11 MiB at most, sampled every 2 s.

**The tests.** `TestAStrangerThatLeavesLargeRepliesUnreadLosesItsConnection` and `TestTheStreamsOfOneConnectionHoldOnlySoMuch`.

**The cost.** A resolver outside `--clients` that has more than 256 KiB of replies due at once on one connection must ask again.

**Tried against it.** First by its author, who went on to find [uncharged-answers](uncharged-answers.md).

A second reader sent a real gateway up to 240 such queries on each of 120 connections. Its resident memory peaked at 194 MiB, which is within the 256 MiB of garbage that it lets gather; its live heap was not measured. Small replies did go round the bound: see [oversized-buffers](oversized-buffers.md).

**What is left.** A mob that fills a port's 1,024 connections can still have it hold 256 MiB, besides what the kernel buffers.
