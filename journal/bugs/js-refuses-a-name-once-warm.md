# After a long list, JavaScript refused names such as é.ark

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Under Node 20, a list of 50,000 names that ended in `é` was refused, and then that name alone.

**The cause.** `URL.canParse` is wrong about short Latin-1 text once its caller has been optimised.

**The fix.** `canonical` uses `new URL`. The one other call of `URL.canParse` is given only ASCII.

**The cost.** None.

**The test.** js/test/names.test.js.
