# One server could take a core of every Go client that was connected to it

**Found by** [the second attacker outside the core](../attacks-on-the-fixes.md#outside-the-core-again).

**How it showed.** By reading, and then in one process. A server may send changes of roster unasked, and the client judged every list. A false change of 3,514 bytes took 0.7 to 1.2 ms, so 23 to 37 Mbit/s kept a core busy.
It took no key, since a true change with another's proof would do. A client judges one list at a time, so more servers could take little more.

**The cause.** A list that failed cost its sender nothing. Mirrors and operators already charge for one, or hang up.

**The fix.** After such a list the client leaves that connection unread for 50 ms. A claim that a gateway forwards has a connection of its own, and ends there, as unknown. The client does not shun the server, which may be honest while the client is deceived. The JavaScript client and the Python verifier judge only the replies to their own requests.

**The tests.** `TestAForwardedClaimEndsAtAFalseListOfChanges`, and `TestAServerCannotKeepAClientJudgingFalseChanges`: of 100 lists, all were judged at once, and now no more than 25 may be in a second.

**The cost.** An honest server's next reply is 50 ms late, each time that it shows a client a lone rival of the client's own last change.

**Tried against it.** Only by its author. Changes that are already known verify, and cause no pause, but it takes 1,500 Mbit/s of those to fill a core.
