# Removing a set's first row in the page's form lost a TTL that came from `$TTL`

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** One `www A` stood under `$TTL 60`, and a second under `$TTL 1h`. With the first removed, the second was saved to be served for an hour. A TTL was also lost if the first row spelt its host in full.

**The cause.** [The form kept](edit-loses-a-ttl.md) only a TTL that the first line itself gave, and compared hosts as they were written.

**The fix.** It works out the TTL with which each set is served, and writes that into a row which would otherwise have another.

**The cost.** None.

**The test.** js/test/form.test.js.
