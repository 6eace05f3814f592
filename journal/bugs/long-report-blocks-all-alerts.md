# A stranger's long look-alike stopped every alert

**Found by** a tester, a model, at 344c211f.

**How it showed.** The command refused messages over 4,096 characters. A look-alike with 4 kB of text was offered to it for ever, and the theft that followed was never read.

**The cause.** All events went into one report of any size, and the watch read nothing until that was delivered.

**The fix.** Look-alikes wait apart from the user's own names, and neither stops the other. A report that fails is halved, and a single event is tried without its details, since a thief chooses the size of a theft's report too.

**The cost.** A broken command is run a few more times. After it has failed, the events may come in several reports.

**The test.** `TestACommandThatRefusesLongReportsHearsOfEveryEvent`.
