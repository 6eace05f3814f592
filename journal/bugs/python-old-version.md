# The Python verifier could talk to no server

**Who found it** is not recorded.

**How it showed.** By reading. It offered version 2 of the protocol after the servers had moved to 3, so no lookup could succeed. No release had the fault.

**The fix.** It offers version 3, which changes nothing that a reader sees. That costs nothing.

**The test.** `python/tests/test_live.py`.

**Tried against it.** A second reader compared the two constants, and ran `test_live.py` against 13 processes, which passed. No variation was run.
