# A JavaScript program forgot a change of roster that it had learnt from a file

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** After `verifier.file` and a restart, the program accepted a certificate of retired keys.

**The cause.** The `Client` stored changes only when a server's reply moved the verifier on.

**The fix.** The verifier tells its newest `Client` whenever it has followed changes. Each `Client` compares the roster with the one that it last stored, so any other that shares the verifier stores it at its next reply.

**The cost.** None.

**The test.** "a change of roster that comes in a file is remembered too" in js/test/defaults.test.js.
