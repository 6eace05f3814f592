# One lying mirror made every Python lookup take over half a minute

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A known change of roster, with 680,000 made-up later versions, cost 35 s and 688 MB for each lookup.

**The cause.** The time of reading was added to the server's deadline, so the server never failed and stayed the favourite.

**The fix.** A change is read with no later versions, and reading earns a server at most 10 ms for each distinct version. The same lookups take 0.4 s or less, and 88 MB.

**The cost.** None.

**The test.** python/tests/test_padding.py.
