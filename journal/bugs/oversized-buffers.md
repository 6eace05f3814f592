# A small DNS reply that waited to be read held a large buffer

**Found by** [the second attacker outside the core](../attacks-on-the-fixes.md#outside-the-core-again).

**How it showed.** By reading [the bound on unread replies](unread-dns-replies.md), and then in a test. A reply of 1,860 bytes held 72,923, so the 32 of one connection could take 2.2 MiB while they counted as 58 KiB. No mob has been run.

**The cause.** The DNS library encodes a message into a buffer of its size before compression, and the reply was the start of that buffer.

**The fix.** The reply is a copy, of its own size. That costs one small allocation for each query.

**The test.** `TestACompressedReplyTakesNoMoreMemoryThanIsCounted`.

**Tried against it.** By its author, by reading, and by [a second reader](shared-dns-budget.md), who measured it. A reply that is truncated or has failed is encoded anew with no records, so its buffer is small.
