# The Python client waited for hung servers one by one

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** With 5 mirrors and 13 operators that took a connection and said nothing, a lookup was refused after 18 times its `patience`. That is 90 s by default.

**The cause.** Each server had its whole time before the next was dialled.

**The fix.** Once one has taken a fifth of its time to fail, all the rest are probed at once, and only those that answer are asked. The probe is a lookup, since servers that wait for hung operators reply to anything else.

**The cost.** One more connection to each server in such a call. A liar that answers the probe and then stalls still has its time.

**The test.** python/tests/test_hung_servers.py.
