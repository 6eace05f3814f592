# The Python verifier stopped at 4,096 changes of roster

**Found by** whoever fixed [chain-too-long-to-send](chain-too-long-to-send.md), by reading. It was then shown against a real mirror that had 4,100 changes.

**How it showed.** However often the verifier asked, it got no further than roster 4,097, so it could have proven nothing that a later one had signed. Its first request also ran out of time, since it took some 15 s over the changes, and a server is given 5.

**The cause.** It asked each server only once, and always from the roster that it had been handed. And it counted the time that it took to verify against the server.

**The fix.** After a full message it connects again, and asks for what follows. It goes on only if that message has brought it a whole message's worth further, so a liar cannot keep it asking. The time that it takes to verify changes no longer counts.
Against the same mirror it had all 4,100 in its first request, after 16 s.

**The tests.** [test_long_chain.py](../../python/tests/test_long_chain.py).

**The cost.** One more connection for each 4,096 changes.
