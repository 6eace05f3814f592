# The page's copy of a manager's records gave the manager a key for the owner's host

**It is fixed.** It came with the fix of [the dismissal](page-dismissal-takes-the-site-down.md), and was never released.

**Found by** a tester, a model, who read that change.

**How it showed.** After a dismissal that kept the manager's records, `ark browse` opened a server that had only the manager's key. The manager had written a TTL that the page took for a type, or a bad line that seemed to hide an alias, or a pin for a port that the owner's alias had refused.

**The cause.** The page copied lines that it could not judge, and checked the copy with the same parser. It did not compare keys.

**The fix.** It copies only [the lines that it understands](../../js/page/lines.js), and lists the others. What remains is a text that the manager could have written, whose merge the page knows exactly. It then adds [the guards](../../js/page/guards.js) that keep each host's keys as they were, or refuses.

**The cost.** Records after `$ORIGIN`, and rare types at a host with no address, have to be added again. A copy to a new manager keeps them, since gateways still judge those.

**The tests** are in internal/gateway/web: `TestACopyGivesAManagerNoKeyForAnOwnersHost` and `TestADismissalClosesThePortsThatAnAliasHasNotPinned`.
