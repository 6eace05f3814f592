# After many changes of roster a client on a slow link could do nothing

**Found by** a tester of the clients, on real processes. No answer was wrong.

**How it showed.** A home knew 13 changes that were not in its `genesis.rosters`. At 256 kbit/s every lookup and write exited with 6, whatever `--timeout` said. With 255 changes that was so at 8 Mbit/s.

**The cause.** To [find a forged branch out](grafted-rescue.md), the client asked every server for all those changes, at 3.7 kB each, ahead of any answer. Those servers then seemed silent, so it asked more.

**The fix.** It asks for the last two. If the first of those is the record that it has, the hash links show that the rest agree. Otherwise it asks for all.

**The tests.** `TestAClientIsNotSentTheChainThatItHasAlready` in client. `TestAForgedBranchIsFoundOutWhateverItsLength` fails without the second request.

**The cost.** A client on a forged branch may need one more round trip to find that out. So does a request to a server that is behind. Meanwhile only 1 MiB of its replies is kept: with every server behind, 74 to 250 of 600 stale lookups that were made at once were refused.

**Tried against it.** The first cure gave wrong answers, as a tester showed on real processes. A server's other replies overtook the second request, so a client on a forged branch took a forged record from `LookupStale`, 12 times of 12, though twelve honest operators had answered.
A server's replies now wait until it has sent the changes. The second test demands that of `Evidence`.

**What is left.** No hash link covers a rescue's restarts, so a client that has a rescue only on a server's word still asks each for everything. A new home has to fetch the chain too. A current `genesis.rosters` spares both.
