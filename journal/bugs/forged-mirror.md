# A mirror kept a ledger that retired keys had forged

**Found by** the review of d98578b, in its third look at safety.

**How it showed.** A liar with a quorum of the first roster's keys was the first to answer a new mirror. The mirror then showed the thief's record for good, or fetched the true pages and set them aside without end.

**The cause.** Checkpoints were compared by number alone, and nothing was judged again when the roster advanced.

**The fix.** At each change of roster, [`Service.followRoster`](../../internal/server/mirror/standing.go) drops the checkpoints that operators have shown and the recent certificates, and asks again. A standalone mirror then has its ledger give up a checkpoint that is
no longer credible, and starts its download afresh. The pages stay, and are replaced only if a credible checkpoint contradicts them. No server answers a Peek from a checkpoint that is not credible.

**Tried against it.** The first cure left four ways open.

- The mirror went on showing the forgery until it had fetched the true pages.
- A forged certificate of a high version stayed among the recent ones.
- A forgery that the ledger *rejected*, such as one with too few pages or a false root, ended the process. A liar who always answered first could do that at every start. The mirror now logs an error, and waits to hear better.
- A mirror never asked its upstreams for changes of roster, though they may be the only honest servers that it can reach.

**The tests.** `TestAMirrorGivesUpALedgerThatRetiredKeysHaveForged`, `TestAMirrorShowsNothingForgedOnceItHasHeardOneHonestOperator`, `TestAMirrorOutlivesAForgeryThatItsLedgerRejects`,
`TestAMirrorHearsOfChangesOfRosterFromItsUpstream` and `TestRecentCertificatesAreDroppedAtAChangeOfRoster`.

**The cost.** At a change of roster a mirror opens its connections for pages anew. After a rescue, or an absence in which five of its checkpoint's signers were replaced, it builds its tree of names again, and answers nothing meanwhile.
A true fork no longer stops a mirror: it logs the error, and stays behind.

**An independent attack.** A mirror asked its upstream only for changes beyond its own, so a forged branch as long as the true one stayed hidden beside an honest upstream. It now asks for all that it has not had from that upstream.
The test is `TestAMirrorComparesItsChangesOfRosterWithItsUpstreams`.

**A later attack** read for recent records, statements and stored rosters that outlive a change. It found only that a mirror would keep a [padded change](padded-change.md).

**What is left.** A mirror that reaches no honest server is deceived until it does.
