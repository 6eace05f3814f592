# A dynamic update dropped the comment on another record's line

**How it showed.** A tester of the clients added a second address with another TTL. The first address lost the comment on its line, though docs/dns.md said that comments are kept.

**The cause.** All records of a set have one TTL, so the first line was removed and written again from the record alone.

**The fix.** A line that is written again takes its comments along.

**The test.** `TestAnUpdateKeepsTheCommentOfALineWhoseTTLItChanges`.

**The cost.** The comments count towards the size of the data, as they did before the update.
