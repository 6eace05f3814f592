# `ark dns --data` would panic on a damaged image whose page no peer could mend

**It is fixed.** A tester, a model, found it by reading. It was never reproduced on real processes, whose ledgers have images only from two million names.

**The cause.** The gateway ran its ledgers without `ledger.Guard`.

**The fix.** They run under it. The copy goes out of use until a restart, and the gateway turns to mirrors.

**The test.** `TestALocalCopyThatCanGiveNoSafeAnswerGoesOutOfUse`, in internal/server/mirror, damages a small ledger's images under the gateway's copy. `TestAServerThatCanGiveNoSafeAnswerEndsWithAnError`, in internal/store/ledger, tests the guard itself.
