# The work that we build on

Few of the parts are new. This page says whose they are, and where we depart from them. We know most of these from their abstracts, documentation
or source, and have measured only [CometBFT](ordered-log.md).

## Agreeing

| Work | Its idea | Here |
|---|---|---|
| Buchman, Kwon and Milosevic, [The latest gossip on BFT consensus](https://arxiv.org/abs/1807.04938), 2018 (Tendermint) | Two steps in a round, and a lock | The safety rules of a slot are these. But a slot's first four [rounds](rounds.md) have no proposer |
| Baudet, Danezis and Sonnino, [FastPay](https://arxiv.org/abs/2003.11506), 2020 | Payments need no total order, only a certificate each; and each authority can be sharded | Neither do names. But strangers race for one name, so [one step is not enough](split-votes.md#the-problem) |
| Cowling, Myers, Liskov, Rodrigues and Shrira, *HQ Replication*, OSDI 2006 | Quorum writes, with full agreement only for writes that contend | A lone record has no later rounds and no timers |
| Blackshear and others, [Sui Lutris](https://arxiv.org/abs/2310.18042), CCS 2024 | Broadcast for objects that have an owner, and consensus for shared ones | One mechanism for both: a slot |

## Staying fast under attack

| Work | Its idea | Here |
|---|---|---|
| Clement, Wong, Alvisi, Dahlin and Marchetti, [Making Byzantine Fault Tolerant Systems Tolerate Byzantine Faults](https://www.usenix.org/legacy/event/nsdi09/tech/full_papers/clement/clement.pdf), NSDI 2009 (Aardvark) | A protocol that is tuned for good times can stay safe under attack, and be useless | It [happened to us](determined-liars.md), so the benchmark has liars who mean to win |
| Giridharan, Suri-Payer, Abraham, Alvisi and Crooks, [Autobahn](https://arxiv.org/abs/2401.10369), SOSP 2024 | Each replica spreads data in a lane of its own, apart from consensus | [Lanes](lanes.md) and bundles. Ours are not chained or certified, since nothing orders them |
| Camaioni and others, [Chop Chop](https://arxiv.org/abs/2304.07081), OSDI 2024 | Untrusted brokers gather clients' messages, so that servers see batches | Mirrors gather readers' asks, and [certified ones](mirrors-for-crowds.md) pass on writes |
| Bronson, Aghayev, Charapko and Zhu, [Metastable Failures in Distributed Systems](https://doi.org/10.1145/3458336.3465286), HotOS 2021 | A feedback loop keeps a system down after the trigger has gone | The first protocol [had several such loops](overload.md). Clients now keep retries to a small share of their writes |
| Shreedhar and Varghese, *Efficient Fair Queuing Using Deficit Round Robin*, SIGCOMM 1995 | Fair shares among senders whose items differ in size | `lanes.Fair` |

## Proving

| Work | Its idea | Here |
|---|---|---|
| [RFC 6962](https://www.rfc-editor.org/rfc/rfc6962), Certificate Transparency | A Merkle tree over a list that only grows | The log of pages, which makes [catch-up](catch-up.md) safe from any peer; and every list under one signature |
| Roughtime | A server signs one Merkle root over many clients' nonces | A [question](fresh-reads.md). The tree is built by an untrusted mirror, and 9 sign it |
| [ZIP-215](https://zips.z.cash/zip-0215) | Rules for Ed25519 under which single and batch verification always agree | Every signature, in all three languages |
