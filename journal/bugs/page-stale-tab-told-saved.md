# A stale tab said *Saved* of a change that had been made and undone elsewhere

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** One tab made a change and undid it. Another made the same change from the first version, and was told *Saved*.

**The cause.** Signatures are deterministic, so the stale tab signed the very record that had been saved, and was shown its old certificate.

**The fix.** The page looks the name up after the certificate. If it has moved on, the page says *Changed since*, and offers the change on the newest version. If no answer comes, it says *Not checked*. A lookup before signing was tried first, but it leaves a race, and keeps a write from being sent while lookups fail.

**The cost.** One lookup for each edit or transfer.

**What is left.** The library's `set` and `transfer` still succeed if the version after their record is that very change. They cannot tell a second request from the repeat that an `UnknownError` asks for.

**The test.** `TestAStaleTabIsNotToldThatAnUndoneChangeIsSaved` in internal/gateway/web.
