# Transfers that nobody read shut a secondary out

**It is fixed.**

**Found by** a tester, a model, on real processes.

**How it showed.** `ark zone serve` and `ark updates` never closed a connection whose peer had stopped reading. After 16 such transfers a primary refused that address.

**The cause.** The DNS library sets no deadline for writes.

**The fix.** Both servers close a connection on which one message has waited for 30 s.

**The test.** `TestAPeerThatStopsReadingLosesItsConnection`.
