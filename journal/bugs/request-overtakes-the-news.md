# A new connection's first answer could come ahead of the server's changes of roster

**It is fixed.**

**Found by** a model, after `TestAClientIsNotSentTheChainThatItHasAlready` had failed once in 106 runs.

**The cause.** The client asks every server for its changes of roster first, so that an honest server's news arrives before any answer. But a new connection was offered to other goroutines a moment before that request was sent. On a busy machine a lookup could go first, and end before the news came.

**How it showed.** The rare failure did not come again in over 900 runs, so this cause is inferred. With a pause of 40 ms put into that moment, the test failed 15 times of 15, because no changes had been sent when the lookup ended. With the same pause and the fix it passed 15 times of 15.

**The fix.** [`Attach`](../../client/internal/conn/server.go) sends the request under the lock that publishes the connection. It costs nothing.

**The test.** `TestNoRequestOvertakesTheOneForChangesOfRoster`.
