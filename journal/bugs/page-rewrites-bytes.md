# An edit in the page changed lines that were not touched

**Found by** the review of d98578b, in its part on writing.

**How it showed.** Data that was not UTF-8 came back with replacement characters, and the review showed no difference.

**The cause.** The page edits text, and the review compared the decoded text with itself.

**The fix.** The page refuses to edit data that it cannot keep as it is, and points to `ark edit`.

**Tests.** `TestAnEditInThePageKeepsBytesThatAreNotUTF8` and `TestAnEditInThePageKeepsCarriageReturns`.

**The cost.** Such data cannot be edited in a browser. It can still be transferred.

**Tried against it.** A browser's field for text drops carriage returns, which the first cure let through. An edit that would lose all of them is now refused too.

**What is left.** A last line with no newline gains one in the form.
