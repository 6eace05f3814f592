# A few dozen addresses could make an operator refuse everybody's histories

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** 36 addresses keep asking an operator that has relays for one large page of history. In one simulated run, 39 of 40 others who asked for a history of one small version were refused.
By reading, 80 addresses also shut others out of a seat that has a queue, 64 that own names hide fresh writes at a mirror while the log stands still, and a mob slows an uncertified mirror's catching up.

**The cause.** Sources [take turns by requests](../../internal/server/mirror/pages.go), whatever each costs, and a request is refused if its turn takes 2 s.

**The fix.** The source that has [lately had least](../../internal/net/admit/usage.go) goes first, by cost. That holds for histories, leaves and pages of the ledger. A newcomer waits only for the reply that is being paid for, and for other newcomers.

A mirror also keeps room to fetch one fresh write for each source, so hiding those takes over 500 addresses.

**The cost.** Each turn looks at every waiting source, of which there are 4,096 at most.

**What is left.** A reader that needs much, such as a mirror that catches up, gets one source's share. A mob with a new address for each request looks like a crowd.

**The seat with a queue** is unchanged, since 80 addresses do not shut it. In the simulator, with narrow windows and a quarter of the usual lanes, they had 41 to 60% of newcomers' single tries refused with small envelopes, and 8 to 13% with large ones. 320 addresses had up to 91% refused. `TestEightyAddressesDoNotShutNewcomersOutOfASeatWithAQueue` keeps that so.

**The tests.** `TestThreeDozenAddressesThatAskForLargeHistoriesDoNotShutOutASmallOne` and `TestAHundredAddressesCannotKeepAMirrorFromFetchingANewcomersFreshWrite`.
