# After *Stop waiting*, the page went on sending a transfer, and still said *Yours*

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A transfer was left during an outage. Once the registry was back, the tab gave the name away unseen.

**The cause.** The button ended the waiting, but the library had no way to end a write.

**The fix.** Each write takes the option `signal`, which the page aborts. A server may have the record already, so the page [shows it as not confirmed](page-forgets-a-pending-edit.md) until its version is decided.

**The cost.** An owner who still wants the change must send it again.

**The test.** `TestATransferThatIsLeftIsNotSentAgainAndNotForgotten` in internal/gateway/web, and "a transfer that is called off is not sent again" in js/test/owner.test.js.
