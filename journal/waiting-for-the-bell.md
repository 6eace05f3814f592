# The claimant's side of an opening

**The problem.** The operators had [a bell, draws and allowances](opening.md), and no client knew of them. A client trusted one seat for 2 s and needed 5.75 s to reach five, most of a window. It took a window for a stall, and then stopped hedging. The commands and the HTTP API gave up after 15 s.

The options were weighed on paper, and the chosen ones tested on a simulated clock.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is an early claim refused? | It stays at home until a certified checkpoint shows the opening | Believing five refusals: a seat that has had the envelope can enter it later, so the outcome would be unknown |
| Whose clock? | The latest checkpoint that five seats show | The local clock may be wrong. One seat can show an old checkpoint, and so cost a claim the first draw |
| How does a crowd wait? | It sleeps half of what is left, and at the end up to a sixteenth of a window more | A held request at each seat would need a place there for every waiting client |
| How do time limits allow for a window? | The limit is extended when it runs out | A command sets its limit before it has reached a seat, and a change of roster may have brought the draws. Claiming again would sign a second entry |
| When have all seats run out? | Every seat that can be reached has said so, and they are a quorum | Nine alone: four of them may lie while four honest seats have allowance left |
| Where does a loser keep the draw? | In a file of its own, with the winner's certificate | A new block in certificate files would have to be taught to every verifier. Plain `ark verify` does not take the file, since its exit code 0 means that the owner is unchanged |
| Are dates proven? | No, and each says so | [A proof](dates-in-pages.md) is a page of up to 256 KiB for each version. Five operators' word would put every RDAP query on five operators' links |
| Can enrolments outlive a change of the genesis file? | No. Rules and seats are changed in the roster, after the start | An id that left the rules out would change what stored imports are signed for. A list of earlier ids in the file would let its makers move claims to operators whom the owners never saw |

**A rehearsal** had 13 processes on six cores and loopback, where a window takes about 6 s. Twenty commands waited for one name, and two waited with the same 2,000 names. All ended within 8 s of the bell, and the two split theirs 995 to 1,005. With three operators killed in mid-window the split was 967 to 1,033, and each name had one winner.
But 153 losers were then shown no lot, presumably because a seat had proven the winner by a checkpoint. The Go client therefore gives its other seats a second to show the lot. In one more run with kills, all 2,000 losers were shown it.

**A near miss.** EPP's `info` at first asked for the dates of any domain, which would have shown a server the hash of a name whose claim was still sealed.

**Enrolment.** One process for each name took 2.6 s for 200. In one run on six cores, a million rows with one address each took 16.2 s and 2.9 GB to enrol, and 6.5 s and 425 MB to import. Importing that file twice over listed a million conflicts in 17.1 s. The import keeps each name's hash and line in memory, so that it can name both sides of every conflict in one pass, even over a pipe.
