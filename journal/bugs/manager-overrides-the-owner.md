# A manager can add AAAA, HTTPS or CAA records at a host of the owner's, and so take its visitors

**It is open.**

**Found by** a model that read the documents.

**How it shows.** The owner has `www A` and `@ CAA`. The manager's `www AAAA`, `www HTTPS` and `www CAA` are served, and browsers and authorities prefer them.

**The cause.** The owner's records win only for the same host and type.

**No fix has been tried.** To reserve those types at the owner's hosts would stop records that existing names serve, such as an AAAA from `ark updates` beside the owner's A. At any other host a CNAME gets around a rule for CAA. A stricter form of the `$INCLUDE` line could leave existing names alone.

**The test.** `TestAManagerCannotDivertTheVisitorsOfAnOwnersHost` is expected to fail.
