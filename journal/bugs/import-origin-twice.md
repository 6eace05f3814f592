# An import applied an `$ORIGIN` with no final dot twice

**Found by** a tester of the clients.

**How it showed.** A zone file began with `$ORIGIN example.com`. `ark claim shop --import` exited with 0, and saved every record under `example.com.shop.ark`, so the name had no address and no mail.

**The cause.** The importer took that word for the file's domain, and then followed the same directive as relative to that domain.

**The fix.** An `$ORIGIN` that spells out the file's domain, or a part of it, is read as a whole domain, and a note says so. Any other is relative, as before. Which one names the file's domain was settled in [import-later-origin](import-later-origin.md).

**The test.** `TestAnOriginWithNoFinalDotIsAppliedOnce`.

**The cost.** A file that names no domain, and begins with a relative `$ORIGIN` of several labels, has that taken for its domain. The note tells the owner.
