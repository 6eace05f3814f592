# JavaScript and Python never stored a change of roster that they had heard on a full disk

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The disk was freed, and each made twelve more lookups. A new client in that home then accepted a retired key's certificate.

**The cause.** Each warned, and then counted the change as stored.

**The fix.** A later call tries again, in JavaScript once a second at most. A failed try leaves no temporary file.

**The cost.** None while the disk works.

**The test.** js/test/defaults.test.js and python/tests/test_client.py.
