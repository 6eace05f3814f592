# A few dozen addresses can make an operator refuse everybody's histories

**It is open.**

**Found by** a model that read the documents.

**How it shows.** 36 addresses keep asking an operator that has relays for one large page of history. In one simulated run, 39 of 40 others who asked for a history of one small version were refused.
By reading, 80 addresses also shut others out of a seat that has a queue, 64 that own names hide fresh writes at a mirror while the log stands still, and a mob slows an uncertified mirror's catching up.

**The cause.** Sources [take turns by requests](../../internal/server/mirror/pages.go), whatever each costs, and a request is refused if its turn takes 2 s.

**What might fix it.** Fair queueing by cost, so that a source which has had little goes ahead of those that have had much. It has not been tried.

**The test.** `TestThreeDozenAddressesThatAskForLargeHistoriesDoNotShutOutASmallOne`. The other three cases have none.
