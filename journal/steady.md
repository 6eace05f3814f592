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

The last is `sightings.go`. Eight bytes would let a liar search for two batches with one hash. It is certain while the link between the two
operators stays up and both still hold the number, which is for 512 batches. A liar that takes care leaves no evidence anyway, since it can give each audience numbers of their own.
In 48 runs of `TestPage`, 24 at a time, every liar was convicted. That is too few to show a cure by itself: the evidence is the argument, and `TestOneTwoFacedBatchIsEnoughToConvict`, which went with that core. [The present one](bugs/test-page-by-chance.md) can miss a single such batch.

**Liar 10 of `landrush.json`** is never convicted now, and [once was](old-against-new.md). It erases and is slow, and tells everyone the same story, so nothing of its own convicts it. At 9d29f01 it was convicted in one of
three runs, the one over packets, for two round-0 votes on a contested claim, a kind of vote that it never falsifies. By reading, the only other source of such a vote is its accomplices, who sign with all the gang's keys:
they sent votes as the *grounds* of a proposal, and operators counted each of those singly. One old report convicts liar 4 too, who only keeps silent. The redesign has no grounds, and takes a quorum as a whole,
without comparing its members' votes with those that it has heard. Doing so would convict liars who finish quorums in secret. It was not tried.

## A second round

`make test` then failed on a slower machine that shows 32 cores: a stale lookup had no reply within its 3 s. `go test` runs as many tests at once in each package as there are cores, and eight packages ran at once. So the
larger the machine, the less each registry had: up to eight to a core, against one on a machine of two. We timed that lookup under the race detector, with some 30 of the client's tests, on 6 shared vCPUs (AMD EPYC) and `GOMAXPROCS=32`:

| Tests at once | Slowest step of the lookup | All those tests took |
|---|--:|--:|
| 32, in three runs | over 1.7 s, 0.32 s, 0.08 s | 24 s, in the two that passed |
| **4**, in one run | 0.03 s | 20 s |

The failure itself did not recur, so starvation is the likely cause and not a proven one; but with 32 at once three other tests failed, in 4 runs. Now the tests that only compute run first, and the rest run four at once, in one package for each eight cores.

A machine that is throttled stops a whole process for a moment, which many copies on few cores do not imitate. So we also froze each test's process for 50 to 250 ms, about twice a second. These failures were the system's:

| Seen | Cause | Cure |
|---|---|---|
| One mirror that refused late had a lookup refused | The client gives up once more servers refuse than can lie, but it counted refusals. While the honest were slow, one liar was asked again and again | it counts servers |
| `Save` gave up with most of its minute left, 8 runs of 12 with four copies on 2 vCPUs under the race detector | Overloaded operators stopped hearing each other for 5 s, so the next attempt was refused as unavailable | after an overload it goes on until its context ends. Then 12 runs of 12 passed with three copies, but **none of 12 with four**, on a busier host: eight used up their minute, and four never heard of the overload |
| One of `arklab`'s operators exited as it started, in 3 of 16 runs of the suite on virtual machines | Its port was probably taken by a peer's outgoing connection, since those machines seem to draw them from 16384 up. Its log was lost | `arklab` listens below 16000, and quotes the log's last line |

*Wrong guesses.* That a stalled seat's refusal of a notice had failed `TestAWriteIsRefusedOnlyIfItCanNeverBeSaved`: without notices it failed as often. And that a cheaper disk in memory would make `catchup` quick under the
race detector: it saved about a quarter, since the time goes into the detector's own memory. That package now takes 58 s where it took 219.

## A third round: a simulated clock

Two of three runs of CI had failed on a test that needed a quick machine. So we ran all of `make -k test`, with no cached results, beside one busy loop on each core. The cores were vCPUs of a shared AMD EPYC.

| Commit | Cores | Took | Failures |
|---|--:|--:|--:|
| 5d46f13, before the change below | 8 | 25 min | 0 |
| c153b5f, four times | 4 | 32 to 36 min | 0 |

Other tests ran on the same cores for part of each run. **Busy loops did not reproduce the failures**, even before anything was changed, so these runs do not show a cure. A busy loop takes half of a core, but lets a test run within milliseconds.
Freezing the tests of the client, the mirror and the HTTP gateway for 0.3 to 0.8 s, half of the time, failed none in three runs either. Freezing them for 3.5 s in every five did: five tests failed, in one run.

Those tests ask what a client or a server does by a certain time, such as whether it turns to a second server, or gives up. There is no event for them to wait for, since the timer is their subject. Earlier rounds had given several of them ten attempts, or an excuse for a stall.

| Option | For | Against |
|---|---|---|
| longer limits | a small change | the limits are the product's own, and any of them can be outlasted |
| a clock that is passed to every package | exact | it changes the client, the mirror and the transport only for tests' sake, and a test must still know when to move it |
| **`testing/synctest`, with a network in memory** | the real code runs unchanged, TLS included, and the clock moves only when nobody has work to do | no real sockets, and work seems to take no time |

The last is [`inproc.StartSimulated`](../internal/lab/inproc/inproc.go), on [`wan.Memory`](../internal/lab/wan/memory.go). Under the long freezes the same three packages then passed their one run. Beside the busy loops, the client's tests passed 15 runs in a row,
the mirror's 60 and the gateway's 40. They needed no change to the product, and [lost their repeated attempts](changed-tests.md#on-a-simulated-clock).

A simulated test has two costs. It cannot notice that some work has become slow, which is the benchmark's business. And all its operators keep step, so the client's tests of races and of dying operators stay on real sockets.
Code that sleeps while it holds a mutex that another wants would stop the simulated clock for good; none of these runs met any.

## What remains

Tests that start processes, name servers or a browser cannot be simulated. Most wait for events, with a minute or more to spare. These still need the machine to do a little work in a few seconds, and passed in every run above:
the scripts that test `--timeout` itself (2 s in `outage`, and 5 s in `owner` and `slips`), every command that has its default of 15 s, `delv`, and the DNS gateway's recursion, which gives a server 2 s.

Tests that offer a fixed load need a machine that can bear it. `TestSmoke` took all of 2 cores, with lookups of 2.5 s at the median, and now and then had some refused. Giving its load generator a higher priority only had
claims refused instead. A tenth of the load still took 1.3 cores, and a profile showed no one cause. So on a small machine the test now [spreads its operations out](changed-tests.md#under-stalls).

With three or four copies on 2 cores, `TestEveryFaultOnPackets` and, under the race detector, `TestACrowdWritesThroughMirrorsWhileAnOperatorDies` fail by refusals and time-outs. With one copy they pass, and they were left as they are.
Under the race detector 13 operators take 5 s to start on 2 cores, up to 19 s with two copies, and more than their 30 s with three. `TestAClaimReportsWhoHasTheNameNow`, which has 13, ran out of time once in three runs with stalls as well.

As a model of the machine that failed, `make test-go test-race CORES=32` with `GOMAXPROCS=32` on 6 shared vCPUs passed its one run, in under 8 minutes.
