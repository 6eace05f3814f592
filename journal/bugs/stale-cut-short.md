# One liar could cut a stale lookup short

**Found by** a second reader of the fix for [stale-from-relays-only](stale-from-relays-only.md).

**How it showed.** A near liar answered from checkpoint 0, and the honest operators took 700 ms to dial. A new client's `LookupStale` said that a saved name had never been claimed. That was marked as not fresh, but the call promises the newest that any reachable server has.

**The cause.** The other servers had only half a second more once one answer said that it was recent, which is its server's own word. A handshake and a request across the world take longer than that.

**The fix.** That half second begins only when five seats have said so, themselves or through their relays. One of those is honest.

**The test.** `TestOneLiarCannotCutAStaleLookupShort`.

**The cost.** If fewer than five seats give a recent answer, and some server is silent, the call takes 3 s. It did so already when no answer was recent, as in any long outage.

**Tried against it.** A second reader ran four near liars among 13 operators, who answered from checkpoint 0, once or six times over, while the honest took 0.3 to 2.5 s to dial. All 8 lookups found the name. Relays and mirrors were only read. So were the Python verifier, which asks every server in turn, and the web page, which asks one gateway.

**What is left.** A server that answers more than 3 s after the first is not heard.
