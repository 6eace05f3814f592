# A manager's old memo gave a stranger a key

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** `studio.ark` had been the manager of `shop.ark`, and its memo still said so. A stranger claimed `shop.ark` and included it, and `ark pin --next` there published the stranger's key.

**The cause.** A memo or a comment was believed without a signature, though it names only a spelling.

**The fix.** Unless the manager's key has signed a version of the name that includes it, that name gives grounds for [a question](recovered-manager-is-not-judged.md), but for no refusal of an edit and no key.

**The test.** `TestAStrangerGainsNothingByClaimingTheNameThatAManagerOnceHad`.
