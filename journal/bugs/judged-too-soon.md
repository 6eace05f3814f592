# The Go client kept what retired keys had told it

**Who found it** is not recorded.

**How it showed.** Three of four operators had been replaced, and had kept their keys and addresses. They answered a new client first, and the honest operator was heard before the call ended. `LookupStale` still returned a thief's record.
`Claim` returned a forged certificate, `Save` walked a forged history for ever, and a retired key's refusal counted towards the five that make a write "refused". A reader that those keys served well never spoke to an honest server at all.

**The cause.** Each reply was judged once, by the roster of that moment. News of a roster came only with a reply that needed it.

**The fix.** All of it is in [rosters.go](../../client/internal/conn/rosters.go). When the roster advances, `reconsider` drops connections, refusals, bans and checkpoints, and voids the proof for sealing. A request that gathers several replies is made again, and a write's
certificate is checked again after any later step. Every connection begins by asking for changes, and a client that is in use asks one more seat and one more mirror every 30 s.

**The tests.** [retired_test.go](../../client/retired_test.go). Each of those rules but the dropping of bans and checkpoints was taken out in turn, and a test failed.

**The cost.** One short request on each connection, and two handshakes in 30 s. A new client's first status or history is fetched again if it brings news.

**Tried against it.** A second reader read `rosters.go`, and had 40 new clients each make 12 overlapping lookups, plain, stale and asynchronous, of retired keys that answered slowly. The honest operator was dialled at moments 25 ms apart.
No call returned the theft once its client knew the newest roster. Writes were not varied.

**What is left.** An answer that was returned before the news came is not called back. A deceived client that is in use may need 13 turns, or six and a half minutes, to come to a particular seat.
