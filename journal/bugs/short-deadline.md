# Bad servers kept a reader from the honest operators

This entry has the one rule that also ends [refusing-in-turn](refusing-in-turn.md), [lonely-relays](lonely-relays.md) and [history-withheld](history-withheld.md).

**Found by** the review of d98578b, which reproduced it from a weakness that the project had already admitted.

**How it showed.** With a deadline of 400 ms, silent mirrors failed 20 lookups of 20. After a first cure, 13 mirrors that each refused after 90 ms still kept one name from such a reader in 10 lookups of 10.

**The cause.** The way to the operators led through the same races, counts and rankings that bad servers could sway, and did not open before 500 ms had passed. Each earlier cure had closed one way to sway them.

**The fix.** [A read that has used half of its time goes to the panel](../../client/internal/read/appeal.go): five operators, dialled by name at their own addresses, and asked at once. Nothing that another server does has a part in that.
To spare a registry that is slow as a whole, only one late lookup a second goes there, unless a trial has just shown that the panel answers in a quarter of a lookup's time. The trial asks for a hash that no name has, so no write can hold it up.

**The tests.** `TestAReaderWithVeryLittleTimeGetsPastSilentMirrors`, the rows of 400 ms in `TestServersCannotCensorANameByRefusingItInTurn`, and [appeal_test.go](../../client/appeal_test.go).

**The cost.** While the operators are prompt, each late lookup is asked of five more servers. A reader whose deadline is under twice the usual time of a lookup keeps five connections to operators, and asks each for two names a second.
This has not been measured in a crowd.

**Tried against it.** Decoy names that nobody answers took the one place a second, which is why trials exist: without them 4 lookups of 20 failed. Without the ration, a slow registry answered 6,028 names for 2,000 lookups; with it the test allows 3,000.
In 64 random runs, 14 mirrors and two operators of seven were silent, refused, hung up or said that they were full, for one name or for all. No lookup of 3,072 failed, with deadlines of 400 ms and of 2 s.

**An independent attack.** It read how the panel is chosen, with liars who are connected, full, or never complete a dial. It always has a seat beyond four that are bad. Its use for histories had [a flaw](history-withheld.md).

**Tried against it.** After the rule of a quarter was added, a second reader made 24 random runs of 160 lookups on the simulated clock. Two operators of seven and up to six mirrors left one name out of their answers, or refused it, and delayed the rest by up to 0.9 s.
The honest were delayed by up to 1.5 s. No lookup failed. That an ask on a closed stripe is put again, though its server has been outrun, was only read.

**What is left.** Liars can still cost a lookup half of its time, or [a quarter](siege.md) if they answer its neighbours. The other half must hold a lookup, a trial if many are late at once, and a handshake if the panel is not connected yet.
When five seats say "overloaded", themselves or through their relays, a lookup is refused at once and goes to no panel. One of them is honest, and that is what keeps a crowd off the operators. The same random runs with every relay lying were refused in that way.
