# A first lookup could take far longer than its five seconds

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** At 64 kbit/s, with 40 changes of roster, a new client's `Lookup` took 26 s on the simulated clock.

**The cause.** [An earlier fix](long-chain-on-a-slow-link.md) had every lookup with a deadline wait for the chain.

**The fix.** `Lookup` refuses in time. The chain goes on arriving, so a later lookup by that client succeeds. A command would lose the chain as it exits, so `ark` waits up to `--timeout`, by `client.OutlastRosters`. Its servers do not.

**The cost.** On such a link, a Go program that makes one lookup and exits must try again, ask to wait, or have a current `genesis.rosters`.

**The test.** `TestALookupRefusesInFiveSecondsWhileTheChainGoesOnArriving` in client.
