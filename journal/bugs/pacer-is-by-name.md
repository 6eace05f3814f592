# Many included names evaded the primary's pacing, and a hold could delay another owner's write

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** In a test, one manager of 200 customers changed them 800 times, and ten managers of 20 each changed them 2,400 times. In an idle registry, a write that shared its page with a held manager's waited with it.

**The cause.** Each included name had a pace of its own. And an edition with a new hold has no free serial if only one page has been added.

**The fix.** Names that wait at the same time share one pace in equal parts, so a small change is not held for all of a large one's time. No hold begins on a single page that has another name's write.

**What is left.** Each name's first change still goes out at once, and one with at most 16 includers is never held. A manager that adds another write to its page is not held while the registry grows by one page between looks.

**The tests.** `TestManyManagersGetNoMoreOfTheIncrementsThanOne` and `TestAnotherOwnersWriteIsNotHeldWithTheManagersInItsPage`.
