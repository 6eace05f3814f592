# One tab of the page could erase the roster that another had stored

**How it showed.** The author of [the fix for a home](home-roster-goes-back.md) saw the same pattern in the page. A test then ran the page's own code on a storage in which one tab stores roster 7
between another's reading and its storing of roster 2. The next visit started from roster 2, and so trusted retired keys. Nobody has staged it in a real browser, where tabs in separate processes allow that order.

**The cause.** A tab read its list from `localStorage`, weighed its own news against it and replaced it. A browser does not lock that storage.

**The fix.** As in a home: a tab stores its list under a new key, and then removes only the keys that it has read. A visit weighs them all. Nothing is removed if the new list could not be stored.

**The test.** "a tab that is held up as it stores a roster erases nothing that another has stored meanwhile", in js/test/remember.test.js.

**The cost.** The storage needs room for two copies for a moment. The list of an earlier build is taken over, and a page of that build does not read the new keys.

**Elsewhere.** The page's list of names is replaced in the same way, so two tabs could drop an entry. That list is only a reminder, and no answer rests on it.
