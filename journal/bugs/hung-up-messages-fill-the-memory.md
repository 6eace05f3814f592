# A liar could fill an operator's memory with the messages of closed connections

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** One liar sent a message of 16 MB every 0.6 s, each on a new connection. An honest operator grew to 3 GB in 45 s.

**The cause.** A handler decodes a message, and then waits for the seat's budget. It waited under the operator's context. A seat's connections are bounded, and so are their buffers, but closing one did not end its handler. The events that wait for the loop were likewise counted for each connection, and outlive it.

**The fix.** Each connection has a context that closing cancels, and its handler waits under no other. The events that may wait are counted for each seat and channel, and for each seat's mirrors, so a new connection brings no more room.

Two more bounds counted the wrong thing. A seat's 128 MB of buffers counted a message's bytes, and 99 MB of reports took 234 MB once decoded. Such types now count eight times. And a liar could leave 16 MB half sent on each of the fifteen connections that an operator makes to it. Only one of those now takes more than 1 MB.

**The cost.** A message is dropped if its connection is closed while it waits. The peer sends it again, as after any broken connection.

**The tests.** `TestNoHandlerOutlivesItsConnection` and `TestMessagesThatWaitAreBoundedByWhatTheyTakeOnceDecoded` in internal/server/operator. `TestALiarCannotFillAnOperator` in internal/lab/flood looks for more of the kind.
