# A long-lived client sent claims before the opening, after a change of roster had put the agreed time back

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Seven clocks were a day ahead for a moment. A change of roster put the time right, and set an opening in an hour. A Go client that had run throughout sent its claim, and was not told when the registry opens.

**The cause.** It kept the highest time that it had ever seen.

**The fix.** It keeps the time of the latest checkpoint.

**The test.** `TestTheAgreedTimeIsThatOfTheLatestCheckpoint`.
