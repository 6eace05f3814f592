# One liar could stop a shard by being asked for a copy again and again

**Found by** a tester, a model, at 344c211f, with real processes.

**How it showed.** A liar kept one bundle from four of twelve honest operators, and said in each heartbeat that it had retransmitted. No claim and no checkpoint was certified for as long as it went on, in two runs of 60 s. It was asked for the bundle over 800 times.

**The cause.** After a peer reconnects or retransmits, an operator forgets that it has asked that peer, since the request may have been lost. The search then looked new, no failure was counted, and the liar was still the best holder to ask. Answering with nothing, and making more of the bundle due, did the same.

**The fix.** A search asks its holders in rounds, and nothing that a peer does gives it a second turn in a round. So one of any five that are asked in a row is honest. Each further request counts as a failure of the one before.

**The cost.** An honest peer whose connection breaks during a request counts as having failed once.

**The test.** `TestAnHonestHolderIsAskedAfterFourLiarsWhateverTheyDo`, in package `lanes`.
