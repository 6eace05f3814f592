# The page urged protecting a manager, whose own manager reached nobody

**It is fixed.**

**Found by** a tester, a model, who used the page as a new owner would. It had no script, and was reproduced with the tests below against the page of 344c211f.

**How it showed.** Edits went to `cafe-records-records.ark`, were saved, and never reached `cafe.ark`.

**The cause.** A manager was shown as any name with one key. What a manager includes is not served for the name that it manages.

**The fix.** A manager gets no form to protect it or to appoint another, and both are refused. The records of a name that one of the owner's others includes are not moved. A manager's manager that exists already says that its edits do not arrive.

**The cost.** If only strangers include a name, the page cannot know. The review says that they would lose the records that move.

**The tests** are in internal/gateway/web: `TestAManagerGetsNoManager` and `TestAManagerWithAnyNameIsKnownFromTheList`.
