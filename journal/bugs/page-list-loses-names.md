# The page's list lost names, and with them the only note of an unconfirmed claim

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Two tabs that claimed at once lost an entry in 10 of 30 rounds. Opening another key's name, or winning a race against it, deleted that key's entry.

**The cause.** The list was one text that each tab read and rewrote, and it had one entry for a name, whatever the key.

**The fix.** Each note has a key of its own in the storage, and is never rewritten. A tab removes only notes that it has read, and that belong to its open keys. A list of 691265f4 is split into notes at the first visit.

**The cost.** A saved copy of the page of 691265f4 does not see the notes.

**The test.** `TestNoTabOrKeyTakesAnothersNamesOffTheList` in internal/gateway/web, with two tabs and a restart of Chromium.
