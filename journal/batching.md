# Batching

## The problem

At 20,000 claims a second each operator says 40,000 things and hears 480,000. Signed one by one that is 1 core to sign and 12 to
verify in batches, for each operator, and 40,000 fsyncs. BLS aggregates well but signs in 717 µs.

So an operator says everything in batches: one Merkle root, one signature, one fsync. A vote then costs its receiver two hashes,
and a certificate is nine headers with a path each. Clients get only their own endorsements with paths (receipts), and a full
certificate, at 4 KiB, goes only to one who asks again.

## How often

Every batch costs 12 peers and every client a signature check and a wake-up, so the interval is a trade between a fixed load and
two waits in each write.

| Rule | Result |
|---|---|
| One each 8 ms; lookups gathered for 10 ms (7a9a2b4) | 11 cores for 13 operators at `smoke.json`'s rates. At 0.6 of the landrush, headers and statements took 1.0 to 1.2 of an operator's 21 core-seconds |
| 16 ms and 20 ms, after a burst of three (590485a) | 0.6 to 0.9 of 18.5. A lone write never waits |
| 14 ms, plus 10 µs an entry; lookups 25 ms | chosen: a congested operator makes fewer, larger batches, which relieves it |

Owners' signatures are gathered likewise. The library's cost falls from 34 to 27 µs as batches grow from about 60 to several
hundred, which is 2 cores across 13 operators. The pause is therefore 0.2 ms for each signature of the last batch, up to 24 ms. A
source that has sent a bad signature is checked in a lane of its own, so that it cannot spoil others' batches.

## What is made durable

A lock's proof is 4 KiB. Storing one for each endorsement would be 80 MB/s for each operator. But a proof is needed after a crash
only to free someone locked in an *earlier* round, and round 0 has none. So only proofs from round 1 on are stored. Nor are
certificates: after a crash a slot is decided again, the same way, from the locks. An uncontested write then costs the log its
record and two entries, about 400 bytes.

## Wrong guesses

- We built a peer's Merkle tree only when a path was asked for, expecting that to be rare. But mirrors ask for the certificates of
  names just written, so nearly every batch was hashed twice, the second time in the node's own loop (6% of all CPU). The tree is
  now kept from verification.
- We repaired lost messages slot by slot, with a dossier to every peer. That is 20 times the size of the entries themselves, and it
  was the cause of the first collapse: see [overload.md](overload.md). A link that comes back now gets the batches again.
