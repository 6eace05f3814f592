# `ark evidence` did not get past a silent relay

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With all operators live and their relays paused, `ark evidence` exited with 6, five times of five. A new gateway's `/v1/evidence` and `/v1/mirrors` gave 503.
By reading, if only liars could be reached, it said that no operator which had answered held evidence, and exited with 0.

**The cause.** Each seat was asked once, at its relay, and a relay was passed over only if it refused the connection. One reply was enough.

**The fix.** If a relay fails to answer, its operator is asked. That there is no evidence is reported only if more operators of each shard have answered than can lie.

**The tests.** `TestEvidenceAndWarrantsAreHadWhenEveryRelayIsDead` and `TestThoseWhoMayAllBeLiarsCannotSayThatThereIsNoEvidence` in client.

**The cost.** Both calls take up to 6 s in an outage, where they took 3.
