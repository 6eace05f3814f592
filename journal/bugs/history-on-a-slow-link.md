# Over a slow link a history took several times as long as its bytes do, and could time out

**It is fixed.** A model that read the documents listed what the first fix, below, had left: three servers sent each page at once.

If several copies are still arriving after a second, the client hangs up on all but the quickest. Asking only one server was not chosen, since a single liar could then cost every walk half of its time.
These are single runs on the simulated clock, for 70 large versions from three mirrors:

| kbit/s | 4,000 | 1,000 | 250 | 64 |
|---|---|---|---|---|
| seconds before | 1.2 | 4.6 | 18.6 | 110 |
| after | 1.1 | 2.9 | 10.2 | 40 |

It costs up to two new connections for each slow page. A server that owes another call, or may hold a write, is not hung up on. The test is `TestAHistoryCrossesASlowLinkInTwiceTheTimeOfItsBytes`.

## The first fix: it could never be read

**Found by** a tester of the clients, at 6567bc0e, with no liar and no fault. Only the client's downlink was slow.

**How it showed.** At 2 Mbit/s, `ark history` of a name with 300 versions of 900 bytes exited with 6 whatever its `--timeout`, though the whole history takes 1.3 s on that link. So did `ark revert`.
A stranger's claim of a released name with 70 large versions exited with 7, and so did its repeat. That broke P36, P27 and P8.

**The cause.** A page is up to 256 KiB. It was asked of three servers at once, which had one second. After that their replies still came, but were thrown away, and more servers were asked.
Each new request took a share of the link from the others, so none ended in time. The search gave up after five seconds, whatever the deadline.

**The fix.** [A reply that is on its way is not thrown away](../../client/internal/read/walk.go). A request for a page stays open until the page is in hand or the caller's deadline has come, and nobody else is asked while a reply is arriving.
A liar can send slowly too, so [the rule for late reads](short-deadline.md) comes first: after half of the caller's time the walk goes to the panel, whatever is arriving. If nothing arrives, it still goes there after 2.5 s, and gives up after 5.

Two things follow from that. A relay is no longer left as silent while its reply to a ping waits behind a page. And a walk back from a certificate ends when a change of roster retires that certificate, or a slow liar could hold it until the deadline.

**The same fault elsewhere.**

- Status, evidence and the list of mirrors are small, but come from every operator at once. At 64 kbit/s `ark status` called all 26 processes unreachable. Their three seconds now start again while more seats than can lie are sending.
- The JavaScript client gave a page of history, or an answer with its changes of roster, 8 s in all. That is now a limit on silence, within the minute that the whole search has. It still asks further mirrors meanwhile.
- The gateway reads pages with the Go client, within its own 5 s. The Python verifier reads no history, and asks one server at a time, for as long as its caller says. Neither was changed.
- A long chain of rosters has [its own page](long-chain-on-a-slow-link.md).

**The tests** are in [client/slow_link_test.go](../../client/slow_link_test.go) and [js/test/slow-link.test.js](../../js/test/slow-link.test.js). Those of a slow link fail without the fix. Those in Go in which servers trickle each fail without the rule that they are for.

**The first case again,** on real processes, with `ark dev`, two shards and three mirrors. In two runs at 2 Mbit/s the revert took 2.6 and 4.1 s, and the claim was saved in 3.0 and 4.0 s. The history of 300 versions, once at each rate:

| kbit/s | 100,000 | 4,000 | 2,000 | 1,000 | 500 | 256 |
|---|---|---|---|---|---|---|
| seconds | 0.4 | 1.5 | 2.9 | 7.8 | 15.6 | 30.9 |

At 64 kbit/s `ark status --timeout 60s` showed every operator live in 6.9 s.

**The cost.** Servers that trickle a page, or take just under 2.5 s for each whole one, can now cost a walk half of its caller's time, or 30 s if there is no deadline. It was 2.5 s.
If no honest server has the page, a liar that trickles keeps the caller until its deadline, or for as long as it trickles if there is none. No format changes, and an honest walk of over 2.5 s no longer goes to the operators.

**What is left.** A page still crosses the link five times or more in the second half of the caller's time. By reading, a server hangs up if it cannot write 256 KiB in 20 s, which may end a page below some 300 kbit/s
where the network buffers little. The proxy in the runs above buffered all of it.
