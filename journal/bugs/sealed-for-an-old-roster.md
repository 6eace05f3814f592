# A new client sealed its claim for a roster that had been replaced

**Found by** the review of d98578b, in its second look at safety.

**How it showed.** After one liar had been replaced, it and four others held five keys of the first roster. A client with only the genesis file sealed for that roster, and if its nearest seat lied, the liars read the name before it had a place. Nothing had to be cut off.

**The cause.** The envelope was the first thing that a client sent. It heard of a change only by the refusal of an honest seat.

**The fix.** An envelope leaves only while the client holds a proof that its roster is current: a fresh answer from the claim's shard, to a nonce that the client drew at most 6 s ago. Any lookup will do. If there has been none, the client looks up a hash
that no name has. The check is where envelopes are handed to seats, so it covers every way to claim. One honest mirror or relay can supply the proof. To ask nine seats, as a first draft did, took nine handshakes, and stopped a client that could reach eight.

**The tests.** `TestNoClaimLeavesSealedForARosterThatHasBeenReplaced`, and the rest of [sealing_test.go](../../client/sealing_test.go).

**The cost.** A first claim waits for a second seat to be connected, and for one lookup. On the simulated clock, with seats 10 to 130 ms away and lookups of 250 ms, ten new clients each:

| | The claim left after | Dials | Handshakes |
|---|---|---|---|
| Before | 11 to 16 ms | 13 | 2 |
| Now, with or without relays | 271 to 277 ms | 13 | 2 |
| The four nearest seats sit on the lookup | 2.0 s | 33 | 6 |
| Their relays do, and there are 13 | 2.8 to 2.9 s | 56 | 14 |

In a small landrush on one machine, a new client's claim [took about 0.4 s longer](../reports/third-core.md#what-the-fixes-cost), so those miss the aim of 0.75 s. A client that keeps on claiming renews its proof every 3 s and never waits, and `ark claim --at` gets one beforehand.
Claims now depend on lookups: while those are shed, `Submit` is refused and `Save` waits.

**Tried against it.** A proof that has lapsed, an answer to a nonce that the caller chose, a client that reaches one seat, and a registry that sheds lookups.

**A second reader** read the JavaScript client and the page for an envelope that leaves on a retry, after a change or a fork, or after a suspension, and for a request that shows the name first. There was none.

**An independent attack.** The Go client needed a proof only for an envelope's first seat. If that seat lost it, the envelope went to others without one, however much later. Every hedge and retry now needs a proof, as in the browser.
So a claim that takes over 3 s costs a lookup every 3 s, and is not hedged while lookups fail. The test is `TestAClaimGoesToNoFurtherSeatOnceItsProofHasLapsed`.

**A later attack** read, in Go and JavaScript, for a hedge or a new sealing that leaves without a proof, a proof from a caller's own nonce, and a proof across a change of roster. It found nothing.

**What is left.** A claim is as secret as a lookup is fresh. Nine keys of the only roster that a client knows can forge the proof, if they answer before any honest server: see [the threat model](../../docs/security.md#retired-keys).
