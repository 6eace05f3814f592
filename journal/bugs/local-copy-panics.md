# `ark dns --data` would panic on a damaged image whose page no peer could mend

**It is changed, and no test shows it.** A tester, a model, found it by reading. It was never reproduced.

**The cause.** The gateway ran its ledgers without `ledger.Guard`.

**The fix.** They run under it. The copy goes out of use until a restart, and the gateway turns to mirrors.

**The test.** There is none for the gateway, whose ledger has images only from two million names. `TestAServerThatCanGiveNoSafeAnswerEndsWithAnError`, in internal/store/ledger, tests the guard itself.
