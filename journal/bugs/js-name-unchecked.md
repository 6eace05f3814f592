# A lying gateway could prove to the JavaScript client that a misspelt name was free

**Found by** [a tester of the clients](../testers.md), on real processes.

**How it showed.** A program claimed `shop`, and then looked up `shop`, and not `shop.ark`. A gateway with no key got the operators to vouch that the hash of that text was absent, and `lookup` returned null, which means never claimed.

**The cause.** `claim` makes a name canonical, but `lookup` and `newAsk` hashed what they were given. Go and Python were right.

**The fix.** `lookup` takes a name as `claim` does, and `newAsk` throws unless its name is canonical.

**The test.** "a lookup asks for the canonical name, however it is spelt", in js/test/owner.test.js.

**The cost.** None.
