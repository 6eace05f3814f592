# A manager could add AAAA, HTTPS or CAA records at a host of the owner's, and so take its visitors

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** The owner had `www A` and `@ CAA`. The manager's `www AAAA`, `www HTTPS` and `www CAA` were served, and browsers and authorities prefer them.

**The cause.** The owner's records won only for the same host and type.

**The fix.** They win against whatever answers the same need. An owner's address keeps out the manager's addresses, HTTPS and SVCB records for that host. An owner's CAA record keeps out a CAA or CNAME record on the way down to a host of the owner's. The first rule covers the one for name servers' addresses, which is gone. The page has the same rules.

**The cost.** An owner who has the A record, and lets `ark updates` keep the AAAA, must give both to the manager. Until then the host is reached by its A record alone.

**The tests.** `TestAManagerCannotDivertTheVisitorsOfAnOwnersHost`, and three cases that Go and the page share, in zone/testdata/include.json.
