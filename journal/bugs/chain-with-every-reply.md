# The JavaScript client fetched every change of roster with every reply

**Found by** a tester of the clients, on real processes. No answer was wrong.

**How it showed.** After 17 changes a reply had 90,655 bytes in place of 4,158. At roster 915 every lookup failed with "a reply is too long" and a claim had no outcome, even though the client had been handed all the changes.

**The cause.** Neither the client nor the page sent the API's `roster` parameter, and the client took no reply of over 4 MiB.

**The fix.** Both ask [as the Go client does](chain-from-every-server.md), but in every request, since HTTP has no connection to remember. They ask for the last two changes that they have, or for none that they were handed.
If the first of the two differs or is missing, they repeat the request for all that were not handed out. So any honest server still [finds a forged branch out](grafted-rescue.md). A reply may have 32 MiB, which is about 7,000 changes.

**The tests.** js/test/chain.test.js. Its first four fail without the fix, and of the last two one fails without the second request and one without the rule on rescues.

**The rerun.** At roster 915 the client that was handed all the changes made three lookups and a claim, in 44 to 687 ms, and a lookup's reply had 4,434 bytes. One that was handed none took 61 s over its first lookup, which verifies the chain,
on busy cores. Its next two took under 60 ms, with 13,459 bytes each.

**The cost.** A lying server can make a client hold 32 MiB for one request, where it was 4. A server that is behind the client is asked twice.

**What is left.** As in Go, a client that has only heard of a rescue asks for everything that it was not handed. A new client is sent the chain in one reply. A current `genesis.rosters` spares both.
