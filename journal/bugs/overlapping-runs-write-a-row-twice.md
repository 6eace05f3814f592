# Two overlapping runs of one bulk job wrote a row twice, over a later change

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A job was started again while its first run waited. The first run saved a row, `ark add` saved the next version, and the second run saved the row again, without the added record.

**The cause.** A row's result was read once, before the name's turn was taken.

**The fix.** A row reads its job's entry with the turn held, before anything else. A row that fails its check is read again too, since the other run may have done it meanwhile. That costs two reads of the home's database for each row.

**The test.** `TestARowThatAnOverlappingRunHasDoneIsNotWrittenAgain` in internal/cli/bulk.
