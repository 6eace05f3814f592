# Hosts in a manager were judged against the manager's own name

**It is fixed.**

**Found by** a tester, a model, who used the page as a new owner would. It had no script, and was reproduced with the tests below against the page of 344c211f.

**How it showed.** `shop.bakery.ark` was served as `shop.bakery.ark.bakery.ark`. With a final dot it was called not served, and was served.

**The cause.** The form, the mirror's advice and the page's checks all took the edited name for the origin.

**The fix.** They take the name that it manages, and so does a lookup. If a name is included without being there for that, a host that would be served doubled gets a warning.

**The cost.** One more lookup for a name that looks like a manager.

**The tests** are in internal/gateway/web: `TestHostsInAManagerLieUnderTheNameThatItManages` and `TestAManagerWithAnyNameIsKnownFromTheList`.
