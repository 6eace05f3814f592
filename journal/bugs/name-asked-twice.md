# After a short outage, an HTTP lookup could come with a proof that did not verify

**It is fixed.** The record was right and fresh. A caller that verified it refused it, and had to ask again.

**How it showed.** The first run of the wide check's plan `registrars` broke P60 once: "operator 12's statement answers another question". That lookup began just after five operators were paused, and ended 3.9 s later, as they resumed.
The older plans' outages mostly outlast a lookup's five seconds, and only a quarter of the proofs are verified.

**The cause.** The mirror's client put the lookup back in its queue when the first server was late, and it stayed there since all servers were silent. An appeal to the panel then asked for it, and was late too, so it was queued a second time.
Lookups with one nonce share an ask, for the sake of `/v1/lookups`, so the next ask had the name twice. The caller rebuilds the ask from its own nonce and its one name, which is another question. db7e27c gave each such lookup an ask of its own.

**The fix.** A query knows whether it is queued, and is queued once. To drop repeated names from each ask would have cost a search for every lookup, and left the second copy to be hedged.

**The test.** `TestALookupThatIsPutBackTwiceInAnOutageIsAskedForOnce` failed 20 runs of 20 without the fix. The recording does not hold the ask, so that this was the run's cause is known from reading.
