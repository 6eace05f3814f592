# A long chain of rosters on a slow link had lookups refused

**It is fixed.**

**Found by** looking for [history-on-a-slow-link](history-on-a-slow-link.md) in the client's other large replies. [chain-too-long-to-send](chain-too-long-to-send.md) had foreseen it.

**How it showed.** With four operators and 40 changes of roster, a new reader at 64 kbit/s that had only the genesis file was refused, though its deadline was two minutes.

**The cause.** Every new connection brings the changes ahead of any answer, and a lookup was refused after five seconds. A probe of a silent server asked for the chain again. A server with an unknown key had two seconds to show it, and what had come by then was thrown away.

**The fix.** [A read that has a deadline waits](../../client/internal/conn/slowlink.go) while more seats than can lie are sending their changes, and is then made again. No probe is sent meanwhile.
A chain from an unknown key is read on in the background, while the seat is dialled again, so a retired key that sends slowly hides nothing.

These are single runs on the simulated clock, at 14 rates from 2,000 down to 32 kbit/s.

| The registry | Slowest rate served before | After | Time at 64 kbit/s |
|---|---|---|---|
| four operators | 250 | 32 | 26 s |
| with three mirrors | 350 | 64 | 44 s |
| every key replaced | 1,000 | 32 | 28 s |

**The cost.** On such a link, the first read can take until its caller's deadline. Go's `Lookup` [waits only if it is asked to](lookup-outlasts-five-seconds.md). The chain still comes from each server, so a current `genesis.rosters` is far quicker.

**What is left.** A reader that hears the chain only from mirrors, or from few seats, is still refused after five seconds, since liars must not be able to hold a refusal back. So is `LookupAsync`, and a lookup with no deadline.

**The tests** are in client: `TestALookupWaitsForALongChainOfRostersToCrossASlowLink`, and those of slow_chain_test.go.
