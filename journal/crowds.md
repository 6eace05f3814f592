# Crowds

**Problem.** The benchmark had 13 clients, connected beforehand and exempt from the servers' limits. Each spread a handshake and every
checked signature over thousands of operations, which no real owner can. A review of 05ae98e tried separate clients, and found an outage
that the benchmark could not show. So the benchmark now has a crowd, and this page keeps what **61a8ba3** did under it. That commit has the
protocol of [the baseline for the redesign](before-the-redesign.md).

## What it showed

One run each, on 16 vCPUs of a virtual AMD EPYC whose other 16 were overloaded by other work throughout. Operators, clients and the network
share those 16, so the scales are small, and every run that says "short of CPU" measures the machine as well as the protocol. No run had a
violation. The [reports](reports/baseline) are cut down: they have no histograms, and do not merge.

**A crowd that only sits there.** No liars, 100 claims and 500 lookups a second for 15 s, emulated delays, and the default limits. The
clients were in five processes (`--part`), since one could hold only 20,000 sockets.

| Clients | Claims' p50 and p99 | Claims with no outcome | Lookups' p99 | Lookups refused | New connections a second | The clients' cores |
|---|---|---|---|---|---|---|
| 3,000 | 252, 315 ms | 0 of 1,500 | 259 ms | 0 of 7,500 | 59 | 2.8 |
| 6,000 | **7,275, 28,181 ms** | 41 | 10,093 ms | 1,370 | about 7,000 | 9.5, and short of CPU |

Every client holds a connection to all 13 operators, each of which has 4,096 places. Beyond that a newcomer evicts somebody, who dials again.
The connections are the kernel's count for the whole machine. The review saw no claim complete at the equivalent of 20,000 clients; we did not go that far.

**`crowd.json` at 0.02**, over packets with 0.1% loss: 40 long-lived clients, 400 claims a second, and about 165 one-shot clients a second.

| p99 in ms | Prepared races of 300 | Uncontested | Races of 3 |
|---|---|---|---|
| All claims, the worst class | **1,950** | 1,376 | 1,860 |
| One-shot claims, the worst class | 1,999 | 1,491 | 2,064 |
| Lookups | 1,761 | 705 | 1,221 |

Nothing was refused. But a fiftieth of the rate kept 12.4 of the 16 cores busy, and a sixth of the operations left over 50 ms late. A one-shot client's
13 connections cost 8.6 ms of its own CPU, and 0.6 ms at each operator. The full rate has 8,250 such clients a second, which by multiplication is 70 cores
for the clients and 5 for each operator. So **this protocol cannot run `crowd.json` in full on one machine**. A run at 0.03, with emulated delays and before the cure
below, had a p99 of 19.8 s.

**`blip.json` at 0.15**, over packets with 0.1% loss: five operators pause from 15 to 20 s, under 3,000 claims and 15,000 lookups a second.

| Due at | 13 s | 16 s | 21 s | 26 s | 31 s | 34 s, the last |
|---|---|---|---|---|---|---|
| Uncontested claims' p99, ms | 590 | 12,911 | 13,500 | 9,110 | 4,162 | 2,802, with 11% refused |

A pause of 5 s was not over 15 s after it ended. In all, 57,929 lookups and 860 claims were refused. The backlog left the generator and the forwarder short
of CPU too (the forwarder's p99 lateness was 131 ms), so separate machines may do better.

**Older workloads, now that nobody is trusted.** At 20,000 claims a second, each of 13 clients sends 1,540 against a limit of 2,000. The full rate needs more cores
than we had, so we ran `landrush.json` with 2 clients at 2/13 of it, which gives each client its full share: nothing was refused or retried, and the headline was 594 ms
with emulated delays. By the same arithmetic, 13 clients meet their limit at 26,000 claims a second, and a standalone mirror meets its own at 100,000 lookups a second. Beyond
those, give more `clients` or `--trusted`, or the limits are what is measured.

`overload.json` was [run later](before-the-redesign.md#overload).

## Choices

- **Poisson, with the count fixed.** A phase's times are uniform draws, made in order. Exponential gaps would do as well, but the count would then vary, and
  presigning and the parts of a run both rely on it.
- **Real clients, at their real cost.** Sharing a verifier or resuming TLS sessions would make the generator cheaper by hiding what the protocol costs. In the run at 0.02,
  41% of its CPU was connecting, 22% checking signatures, and about 1% its own choosing and counting.
- **Out of sockets is a note, and a registry out of room is a result.** Neither stops the run. Stopping would have hidden the outage above.
- **A headline can be void.** Percentiles are of the operations that completed, so a registry that refuses its slow claims would look quicker.
- **Victims are counted twice**, in their own classes and in `lookup` and `update`, so that those mean what they did in older reports.
- **Thefts are counted from the final lookups too.** A claimant who was only ever refused does not know that its name has gone.

**What we got wrong.** The emulated network gave each direction of each connection a buffer of 64 kB. That was nothing for 13 clients. With one-shot clients it was half of all that
the generator allocated, 22 GB in 70 s, and a quarter of its CPU went to the collector. Buffers now start at 4 kB. We did not repeat that run to measure the gain alone.
