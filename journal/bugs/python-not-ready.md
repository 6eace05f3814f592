# The Python verifier gave up on servers that were not yet ready

**Found by** [the tenth attack](../attacks-on-the-fixes.md#the-tenth-on-those-cures), on real processes.

**How it showed.** In seven outages between a seat's old key and its new one, `lookup --stale` was refused in Python, and answered in Go.

**The cause.** In an outage a server may refuse the first Peeks as not ready, for 3 s, while it asks the operators how far they are. The Go client asks again, and Python asked once.

**The fix.** If no server answers, and one is not ready, it asks again for up to five seconds.

**The test.** `test_a_server_that_is_not_ready_is_asked_again` in python/tests/test_handover.py.

**The cost.** A lookup that fails can take five seconds longer.
