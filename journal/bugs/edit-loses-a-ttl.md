# Removing a set's first line in an editor changed the TTL of the others

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** With `www 30 A 192.0.2.1` removed, the untouched `www A 192.0.2.2` was served with a TTL of 300.

**The cause.** A set is served with the TTL of its first line, and [only `ark remove` minded that](ttl-lost-with-first-line.md).

**The fix.** Mending writes the TTL into a saved record that has become the first of its set and gives none itself, and says so. The page's form does the same, and its zone text takes that change from a mirror.

**The cost.** To give such a record the default TTL, write 300. `ark set` replaces all the data, and carries nothing over.

**The test.** `TestAnEditThatRemovesASetsFirstLineLeavesTheRestTheirTTL`.
