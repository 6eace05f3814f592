# `ark remove` of a host and a record removed neither, and exited with 0

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `ark remove shop mail 'www A 192.0.2.1'` said that the name was already as asked.

**The cause.** After a first argument of one word, all were joined into one pattern. The parser took `www` for a TTL, so that was a valid record which matched nothing.

**The fix.** A second argument that begins with a host and a type is a record of its own. One pattern with two hosts is refused. That costs nothing.

**The test.** `TestAHostAndARecordAreNotTakenForOnePattern` in internal/cli/own.
