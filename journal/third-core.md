# The third core: sealed claims, one log, and updates ahead of it

The second core's last commit is b4d1bb4. This page says why it lost, where its successor departs from its design, and what real machines then taught us.
[ARCHITECTURE.md](../ARCHITECTURE.md) says how the third core works, and [experiments/sealed](../experiments/sealed) is the prototype that came before it.

## Why the second core lost

It protected a claim with a head start, and settled each race in rounds of its own. Both rested on timers. Each failure under load got a timer or a limit of its own, until there were 122, and
[the pages that tell of them](README.md#the-second-core) are a history of cures for cures. After all that, [an independent review](reports/second-core.md#on-a-real-network) found this:

| | The second core | The cause |
|---|---|---|
| Liars delay one of a client's links by 250 ms | Every claim is stolen | Secrecy rested on time |
| Races of two, at 20,000 claims a second | 5.9 s | Each race has rounds of its own, so work grows with the number of races |
| The same with four liars | 25 s | A late round begins another, so lateness makes work |
| One liar and a wiped operator | No bound on its return | Recovery waits for each open slot, and liars can keep opening them |

No tuning removes any of these causes. The third core removes each: a cipher in place of the head start, one log in place of the rounds, and an epoch in place of the wait for slots.
It has about 6,100 lines and 30 timers and limits, of which only the patience with a leader ever changes.

**What we gave up.** There is a leader now, who can [slow claims and decide races](../docs/security.md#a-lying-leader). Every claim must be opened by every operator, even one of 300 for the same name,
so a claim that loses costs 15 kB between operators where it used to cost almost nothing. And a quiet registry is no longer free: the log and the checkpoints tick on.

## Why the log is not CometBFT

We had [built the same writes on CometBFT](ordered-log.md), and tuned it. With emulated delays on one machine, no loss, no TLS and no sealing, its worst p99 at 20,000 claims a second was 914 to 1,373 ms, and 1,368 to 1,418 ms with four operators silent.
With the silent four in neighbouring seats it was 2.0 to 6.7 s. Sealing would add a step after each block, and then a step for the certificate, since a block of envelopes proves no outcome.

We then ran both on [the same separate machines](reports/third-core.md#claims-alone), with loss and ordinary packets. CometBFT, in one run each, took 3,257 ms, and 3,128 with four operators silent. The third core, sealing included, took 729 to 1,056 ms, and 1,044 to 1,097 beside four liars.

The difference is in the design. CometBFT has one block in flight, so a write waits for the last block before its own begins. Its proposer changes with every block, so each silent operator costs a timeout in every round of 13.
And a block holds the writes themselves, so the proposer must send all 17 MB/s of them to twelve peers. Our tuned copy works round those last two, by skipping silent proposers and by having clients send to every operator, but it cannot work round the first. Our log keeps its leader, has up to 128 blocks in flight, and orders only receipts. That part, package `order`, knows nothing of names.

## Where the code departs from the design

| The design said | The code does | Why |
|---|---|---|
| Reports, votes and endorsements are signed apart | All are entries of one kind of batch | One header's number then detects a rollback of any of them, and one kind of evidence covers all |
| Certificates have runs over bundles | Nine plain entries, or nine entries for a list of winners and one place in it | Three verifiers got shorter, and updates are too few to need runs |
| Epochs count up | An epoch has the number of the checkpoint at which it began, and begins only once that is certified | Restarting, resuming and beginning an epoch became one function |
| The roster lists a separate sealing key | It is derived from the signing key | An operator has one secret to guard |
| A change of roster is a request in the log | Five operators say in their reports that they know of one | The fold need not verify a certificate, and one of the five has it |
| A peer that is ahead is not read | What comes too early is dropped, and asked for again by a recap | Not reading a connection also stops the votes that are behind on it |
| The leader proposes at once | It sends a block once its own prepare is durable | A leader that lost power forgot a block that others had prepared, and its view stalled: 6 runs of 13, and then 0 of 26 |
| Every report is relayed to the leader | Only one that is in no block after 200 ms | Below |
| Small messages go on two connections | Votes go on one | Below |

The [simulator](simulator.md) found most of the faults in progress, and the lab's liars found one that it had missed. A leader that left four honest operators out of its proposals took claims to 6.5 s, with no change of view.
Those four kept moving the target of their fetch to the newest decision, and so threw each reply away. An operator now fills the decision that it has sought before it seeks a newer one.

## On real machines

All of these are single runs of [claims.json](../workloads/claims.json), in the setting of [performance.md](reports/third-core.md), as the code changed. The figure is the worst p99 of any class of claim in any phase.

| Without liars | p99, ms |
|---|--:|
| The first run. The load machines ran out of ports for their one-shot clients, so it is void | 7,963 |
| With that mended | 860 |
| With the bookkeeping for statements off the node's loop | 750 |
| With links kept warm for three times their load | 717 |
| With votes on one connection | 737 |

A claim spends 160 to 265 ms until nine have stored it, and is due at 415 to 490. Five shares take 35 to 70 ms more, and the certificate 160.

**With four liars it collapsed at first, for a reason that one machine had hidden.** These machines carry about 40 MB/s or 130,000 packets a second each, and nine honest operators need most of that.
With four liars every honest operator is in every quorum, so the registry is as slow as the fullest link. Anything that sends more when things are late then tips it over.

| With liars | What happened |
|---|---|
| As designed | Collapse, and eight changes of view. A missing bundle was asked of one holder, then three, then nine, and liars that answered at once and wrongly were preferred |
| Ask one holder at a time, and shun those who fail. Relay a report only if it is late | It held for 10 s |
| Lanes at 2,100 claims a second, and not 3,000 | It collapsed sooner |
| A desk sends no claims behind a bundle that nine have not stored in 500 ms | Collapse |
| Batches, reports and bundles half as often again | 6,390 ms |
| Votes on one connection, and not two | **1,294 ms** in a shorter run, and 1,507 ms in full, with nothing refused and no change of view |
| The same, in three more runs, with the desk stepping in for updates | Collapse each time, 10 s into the landrush |
| Fetch a missing bundle only once it is due | Collapse, and sooner. The later copy makes every claim later |
| Reports and bundles half as often | The operators held, but 6,193 ms in the liars' four cities, whose load machines could not keep up. Without liars it cost 90 ms |
| **A claim goes to a third seat after 1.5 s, and not after 750 ms** | **1,270, 1,352 and 1,311 ms**, with reports every 32, 24 and 16 ms. We kept 16 |

**The cause was in the client.** Without liars a claim is over before 750 ms, and with them it is not. So just when the links were fullest, every new client raced eleven more TCP connections and made a third handshake.
That was a fifth of an operator's packets: 60,000 a second came in before the change, and 48,000 after. The hint was that the four cities with the latest claims were also the only ones whose load machines fell behind.
The price is paid by a new client whose two nearest seats both lie, which now takes 750 ms longer.

The prototype had gained 200 ms by sending small messages twice, so that a lost packet held nothing up. In the product the second copy cost more packets than the links had to spare.

**Wrong guesses.** We spent five rounds on the links between operators, because that is where the bytes are, although the limit was in packets. We read the padding that warms a new link as load. And we tried hedging every update from the client,
before we saw that the delay was the desk's: it waited 700 ms on a liar's bundle, which is twice what a whole update takes. It now bundles a client's update at once, unless nine have marked it good.

**Without liars we then missed 800 ms in three runs of four.** The latest claims come from the site that has four seats, where one seat bundles 105,000 claims and its neighbours 33,000 to 47,000. We guessed that every client prefers the seat that is a
fraction of a millisecond nearer, and had each add up to 10 ms at random to each seat's distance (db6d096). That seat still took 100,000, and two runs took 872 and 889 ms, on busier hosts. With liars they took 1,294 and 1,376, with updates at 893 and 758.
So the choice is made somewhere else, perhaps by whose handshake ends first, after which the seat is proven and keeps its place. We took the change back.

[The road](overload-and-the-road.md) goes on from here. It found that the choice was indeed made by the first handshake, and kept overload from deposing leaders.

## What we would try next

The margin is thin: an honest operator sends up to 68 MB/s. In the order in which we would try them:

1. **Send each peer only its own wrapped share.** The other twelve are a fifth of a bundle. An envelope's digest would have to stop covering them.
2. **Propose reports by reference.** Every operator has heard them already, and they are about 8 MB/s of the leader's upload.
3. **Pass over a convicted liar's turn to lead.**
