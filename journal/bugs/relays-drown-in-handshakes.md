# A busy relay spends itself on handshakes for callers who have gone

**It is open.** Nothing is lost, and no answer is wrong.

**Found by** a tester, a model.

**How it shows.** 2,000 readers beside relays with a twelfth of a core each made over 1,200 dials a second for the whole run. A third of their lookups went unanswered, and up to 70% of the claims had no outcome within 5 s.

**The cause, by reading.** A client gives a relay a second to shake hands, and the relay queues a handshake for three. Its budget goes by its cores, and not by the delay that it measures. No cure has been tried.

**The test.** `TestNoHandshakeBeginsAfterItsCallerHasGivenUp`, in internal/net/admit, shows the queue, and not the collapse.
