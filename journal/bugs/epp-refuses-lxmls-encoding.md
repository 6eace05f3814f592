# An EPP frame that declared the encoding `ASCII` or `utf8` got 2001.

**It is fixed.** It was found by a tester, a model.

**How it showed.** Python's ElementTree declares an encoding by whatever name it was given.

**The cause.** The gateway knew only IANA's names.

**The fix.** It also takes Python's names for ASCII, UTF-8, Latin-1 and Windows-1252.

**The test.** `TestAnEncodingMayHavePythonsName`.
