# `ark import` could give a record to another host than the file meant

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** Route 53 writes a space as `\040`. In a file that named none of its servers, that was read as decimal, which is `(`.

**The cause.** Each name was judged by itself, and one with two readings was taken for decimal.

**The fix.** Any host that has only one reading, such as `\052` or `a\032b`, decides for the whole file. If none does, the record is listed among those that cannot be imported, with a spelling that has one reading.

**The cost.** A standard file with only such escapes needs an edit. Text that is typed, and not imported, is decimal as before.

**The test.** `TestAnImportDoesNotGuessWhetherAnEscapeIsOctal`.
