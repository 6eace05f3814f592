# `ark add` passed over a TTL, and a part of a text, in silence

**Found by** a tester of the clients.

**How it showed.** Adding a record that was there already, with another TTL, printed "already as you asked" and kept the old TTL. And `ark add shop t TXT 'say "hi"; there'` took all after the semicolon for a comment, with no warning.

**The cause.** Records were compared without their TTLs. The warning about TXT without quotes was left out for any entry that had a quote somewhere.

**The fix.** A line that gives another TTL than the record has is refused, with exit code 2. A line that gives none still changes nothing. The warning is left out only if the whole value is in quotes. Such a text is still saved as written, like any other slip.

**The tests.** `TestAddDoesNotPassOverAnotherTTL`, and three new cases of `TestSlips`.

**The cost.** A script that adds a record whose TTL somebody has since edited now fails, where it did nothing.
