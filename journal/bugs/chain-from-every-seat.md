# At 64 kbit/s, a new reader of 13 operators does not get a long chain of rosters

**It is open.**

**Found by** a tester, a model.

**How it showed.** On a real link with 40 changes, no lookup succeeded in 150 s. On the simulated clock, with 12 changes and packets of 1,500 bytes, `ark roster show --timeout 10m` gives up after 60 s.

**The cause.** Each connection brings its own copy of the chain, and waits for seconds between two of its packets. Presumably it is then taken for silent, since a message counts as arriving for only a second. [The earlier fix](long-chain-on-a-slow-link.md) was measured with four operators and small packets.

**What was tried.** With four seconds in place of that one, the command gives up after 75 s. Fetching the chain from one server at a time was not tried. A current `genesis.rosters` avoids the fetch.

**The test.** `TestThirteenCopiesOfALongChainCrossASlowLink` in internal/cli/bulk, which is expected to fail.
