# A dynamic update dropped the comment on another record's line

**How it showed.** A tester of the clients added a second address with another TTL. The first address lost the comment on its line, though docs/dns.md said that comments are kept.

**The cause.** All records of a set have one TTL, so the first line was removed and written again from the record alone.

**The fix.** A line that is written again takes its comments along.

**The test.** `TestAnUpdateKeepsTheCommentOfALineWhoseTTLItChanges`.

**Tried against it.** A tester of the fixes found that a record which was written on two lines kept only one line's comment, in 5 of 350 random zones. The new line now takes the comments of all: `TestAnUpdateKeepsTheCommentsOfARecordThatIsWrittenTwice`.

**The cost.** The comments count towards the size of the data, as they did before the update.
