# A watch missed the manager of a name server's name

**Found by** a tester, a model, at 344c211f.

**How it showed.** paper.ark was delegated to ns.host.ark, whose address was in that name's manager. A thief changed it, and the watch gave only heartbeats.

**The cause.** References were followed only from the names that were asked for.

**The fix.** They are followed from each name server's name too, to its manager and its own servers. Strangers write those records, so at most 128 such names are followed for each of the user's, the nearest first.

**The cost.** A watch also reports a server's other delegations, which may not concern the user.

**The test.** `TestWatchFollowsAServersManagerAndItsOwnServers`.
