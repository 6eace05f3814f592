# A chain of over 4,096 changes of roster could not be sent

**Found by** following a lead of [whole-chain-announced](whole-chain-announced.md), on a real mirror that was handed 4,100 changes.

**How it showed.** A client that had only the genesis file asked for the changes. A message holds at most 4,096, so the mirror could not encode its reply, and closed the connection. In three lookups the client learned nothing, and it never would have.

**The cause.** A server put all the changes that a reader lacked into one message.

**The fix.** A server sends the first 4,096, to a reader or, though no test shows that, to a peer, and the reader asks for the rest when it meets a roster that it does not know. The same client then had 4,096 changes after its second lookup, and all of them after its third. Those took 29 and 37 s on two busy cores, and the first ran out of time with nothing.

**The test.** `TestAChainOfRostersThatIsTooLongForOneMessageIsServedInParts`.

**The cost.** Nothing. No format changes.

**What is left.** A change takes over 3 kB, and a client verifies none of a message until it has all of it. So one that lacks thousands, or hundreds on a slow link, may run out of time at every try, and needs a newer `genesis.rosters`.
So does one that lacks over 4,096 and finds that every seat has a new key, or has to ask the mirrors where the seats have gone. At one change a week, 4,096 take 78 years. The Python verifier [now asks for the rest](python-asks-once.md).
