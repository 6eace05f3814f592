# A manager's old memo gave a stranger a key

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** `studio.ark` had been the manager of `shop.ark`, and its memo still said so. A stranger claimed `shop.ark` and included it, and `ark pin --next` there published the stranger's key.

**The cause.** A memo or a comment was believed without a signature, though it names only a spelling.

**The fix.** The manager's key must always have signed a version of the name that includes it. If only an earlier owner's has, that name gives grounds for a question, but for no refusal and no key.

**The test.** `TestAStrangerGainsNothingByClaimingTheNameThatAManagerOnceHad`.
