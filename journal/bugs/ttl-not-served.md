# `ark add` saved a TTL that was not served

**Found by** a tester of the clients, and then shown on the real programs.

**How it showed.** Beside `www 30 A 192.0.2.1`, `ark add shop www 5 A 192.0.2.2` was saved, and the DNS gateway served both records with a TTL of 30. To add the second record again with 5 was "already as you asked", and with 30 it was refused.

**The cause.** All the records of one host and type are served with the TTL of their first line. [The earlier fix](add-passed-over.md) compared a line only with that of the same record.

**The fix.** A line that gives another TTL than its set is served with is refused, with exit code 2. A line that gives none joins the set as before.

**The test.** `TestAddTakesNoTTLThatWouldNotBeServed`.

**The cost.** A script that adds to a set with another TTL now fails. `ark set` and `ark edit` still save such lines as they are written, and the documents now say which TTL counts.
