# One bad address crashed the Python verifier, and it did not follow operators that had moved

**Found by** [the first attacker outside the core](../attacks-on-the-fixes.md#outside-the-core).

**How it showed.** By reading, and then in tests. An address in the roster such as `a..example:7000`, which the checks for slips let pass, ended `lookup --stale` with a traceback, and any other lookup that came to that seat.
One that was not UTF-8 ended every lookup. And if a server showed the changes of roster and then gave no answer, the lookup went on with the addresses that it had begun with.

**The cause.** Python reports a bad host name as a `UnicodeError`, which was not caught. The list of addresses was made once.

**The fix.** Such an address is one server that fails. Each operator's address is taken from the newest roster when its turn comes. That costs nothing.

**The tests.** `python/tests/test_addresses.py`.

**Tried against it.** First by its author. By reading, the Go and JavaScript clients have neither fault.

A second reader tried 14 more addresses, with zero bytes, bad ports, zones and empty labels, in fresh and stale lookups. Each was one server that failed.
