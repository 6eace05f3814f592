# A JavaScript program that only read had no other mirror when its gateway died

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** After 40 good lookups the gateway was killed, and each further lookup failed after 20 s.

**The cause.** A reader asked for the list of mirrors only after a failure, and then asked the gateway.

**The fix.** After a lookup, the client asks the server that answered for the list, in the background.

**The cost.** At most one request a minute. The mock in js/test/chain.test.js counts that request only if it brings changes of roster.

**The test.** "a client that has only read turns to a seat’s mirror when its gateway dies" in js/test/owner.test.js.
