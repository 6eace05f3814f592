# Lying mirrors fed readers a manager's history one version at a time

**It is fixed.** It was found by a tester, a model.

**How it showed.** Each page came just within the reader's patience, so no reader had the manager's records after 70 s.

**The cause.** Go began a new walk for each page, and Python and JavaScript took any page for progress.

**The fix.** `Versions` goes on with one walk until its page is whole. Python gives a server more time only for a whole page. JavaScript leaves a gateway whose pages have been short for 5 s.

**The test.** `TestTheNearestServersCannotDragOutAHistory`, python/tests/test_short_pages.py and js/test/references.test.js.
