# A long chain of rosters on a slow link has lookups refused

**It is open.**

**Found by** looking for [history-on-a-slow-link](history-on-a-slow-link.md) in the client's other large replies. [chain-too-long-to-send](chain-too-long-to-send.md) had foreseen it.

**How it shows.** With four operators and 40 changes of roster, a new reader at 64 kbit/s that has only the genesis file is refused, though its deadline is two minutes. One that has been handed the changes is answered on the same link.
With 13 operators a change takes over 3 kB, so by arithmetic a reader at 2 Mbit/s meets this at some 140 changes.

**The cause.** Every new connection brings all the changes that the reader lacks, ahead of any answer, and a lookup is refused after five seconds whatever its deadline. The changes are taken whenever they come, so by reading a program that keeps
its Client gets through later, but each run of `ark` begins again. By reading too, a server whose key the reader does not know has only two seconds to show the chain, and what has come by then is thrown away.

**Why it is open.** No fix has been built. The five seconds are what ends a lookup when too few operators are well. The two seconds bound an attempt to connect to a seat, so a retired key that sent slowly could otherwise keep readers and operators
from that seat's new holder. A cure would send the chain in small parts that each count, and only once, which changes the protocol.

**The way round** is a current `genesis.rosters`.

**The test** is `TestALookupWaitsForALongChainOfRostersToCrossASlowLink` in client, which is expected to fail.
