# A suite that passes every time

One flaky test stops every change. So each package's tests were compiled, and run in many copies at once on 2 or 8 of 32 shared vCPUs (Intel Xeon, model 207).
Tests that were wrong are in [changed-tests](changed-tests.md#making-the-suite-steady). These failures were the system's:

| Seen | Cause | Cure |
|---|---|---|
| NSD stayed one serial behind, 1 run in 120 | it acknowledges a NOTIFY that comes during a transfer, and then forgets it, unless that names a newer serial | NOTIFY carries the SOA |
| A primary that was ready refused a connection, 1 run in 192 | it could publish before its port was open | it listens first |
| The gate cut off a request in flight, 3 runs in 48 | a connection that had just been closed could still begin one | `Begin` refuses |
| `arklab` healed a partition as soon as it had begun, or never changed the roster: 2 runs of 8, with under a core for each | faults that were late came all at once, and were left out in silence if the phases had ended | every fault is done, and half of each gap is kept |
| A mirror refused a lookup after one honest refusal, 1 run in 32 | its patience ran from the question, so a refusal that was slow to come was never retried | only operators that have refused twice count |
| A mirror under a mob refused a modest reader, 3 runs in 40 | those runs outlasted the mirror's ration of 10 s. It ended all at once, and the mob then spent the mirror's budget at the operators | the ration is eased over 30 s |

## Convicting a two-faced batch

`TestPage` demands that a liar who is seen to sign two batches under one number be convicted, and failed about 1 run in 48 on a starved machine. Each pulse had every seat's
newest header, and three peers were shown a sample of those that had come and gone. A header that arrived after a later one was not in the sample at all, and showing more of it had not helped.

| Option | Cost for each link, by calculation, at 83 batches a second from each seat | Certain? |
|---|---|---|
| a wider sample | up to 8 kB/s | no |
| headers that chain by hash | 32 bytes in each member of every certificate, and a change to every verifier | no: a liar leaves gaps, and a link that is down makes honest ones |
| pass on every header to all | 120 kB/s | yes |
| **tell all a 16-byte hash of every header, and show the header only where two differ** | 21 kB/s | yes |

The last is [`sightings.go`](../internal/core/membership/sightings.go). Eight bytes would let a liar search for two batches with one hash. It is certain while the link between the two
operators stays up and both still hold the number, which is for 512 batches. A liar that takes care leaves no evidence anyway, since it can give each audience numbers of their own.
In 48 runs of `TestPage`, 24 at a time, every liar was convicted. That is too few to show a cure by itself: the evidence is the argument, and `TestOneTwoFacedBatchIsEnoughToConvict`.

**Liar 10 of `landrush.json`** is never convicted now, and [once was](old-against-new.md). It erases and is slow, and tells everyone the same story, so nothing of its own convicts it. At 9d29f01 it was convicted in one of
three runs, the one over packets, for two round-0 votes on a contested claim, a kind of vote that it never falsifies. By reading, the only other source of such a vote is its accomplices, who sign with all the gang's keys:
they sent votes as the *grounds* of a proposal, and operators counted each of those singly. One old report convicts liar 4 too, who only keeps silent. The redesign has no grounds, and takes a quorum as a whole,
without comparing its members' votes with those that it has heard. Doing so would convict liars who finish quorums in secret. It was not tried.

## What remains

`TestSmoke` demands that nothing of a fixed load is refused. On 2 idle cores it passed 6 runs of 6. With about one core or less to itself it failed 7 of 9, by refusals and never by a wrong answer.
It was left as it is. The whole suite, on 2 cores that others were using too, took 41 minutes.
