# Real TCP beneath the benchmark

## The problem

`--wan` delays the bytes of a stream, above TCP. It has no slow start, no loss and no head-of-line blocking, and a review of 05ae98e found
that the headline is several times as long once the kernel meets a real delay. A redesign that is steered by `--wan` would be steered wrongly.

## The baseline

`landrush.json --scale 0.25` with its four liars, on the first protocol, before its redesign. [The baseline](before-the-redesign.md) is a later commit, with the same protocol. All 13 operators, the load and the forwarder shared 16 cores of an AMD EPYC
virtual machine, whose other 16 cores were overloaded by other work. TCP was BBR, since this machine allows a namespace no other default. The reports are in
[reports/baseline](reports/baseline), without their series, histograms and cities.

| Commit | Network | Worst claim p99 in phases 1, 2, 3 (ms) | Claims refused, of 250,000 | Forwarder: cores; lateness p99 |
|---|---|---|--:|---|
| 44fb7dd | emulated | 481, 406, 627 | 0 | |
| 44fb7dd | packets, no loss | 1,417, 770, **3,850** | 11,327 | 2.0; 2.9 ms |
| 44fb7dd | packets, 0.1% loss | 1,630, 860, **6,914** | 27,700 | 2.0; 2.6 ms |
| ddbd265 | emulated | 786, 602, 754 | 0 | |
| ddbd265 | packets, 0.1% loss | 1,688, 4,882, **10,355** | 85,522 | 1.9; 7.0 ms |

Each row is one run, and the machine was busiest during those of ddbd265. The refusals make every headline over packets void, so the truth is worse than it.
Much of the harm needs no loss at all. Some of it may be want of CPU, since the processes kept about 14 of the 16 cores busy on either network.

## One namespace, not one for each host

| Option | |
|---|---|
| netem on veth pairs | It needs a class for each pair of cities, and a kernel module that not every machine has. Not tried |
| A named namespace for each server, and one for each city's clients | The prototype. It needs a load process in each city, leaves 26 namespaces behind when it is killed, and a liar cannot speak for a mob elsewhere |
| **One nameless namespace that owns all of 10.0.0.0/8** | Chosen. One routing rule sends what its sockets say to each other out of a TUN device, and the forwarder writes it back |

A host is then only a source address, so a dialer is the same on loopback and on packets, and any process can be any number of hosts. Nothing needs cleaning up: the
kernel removes the namespace with its last process, and every process dies with its parent. The price is that the hosts share one kernel's TCP memory and one set of settings.

## What the forwarder costs

It is a process of its own, so that the load's garbage collector cannot hold packets up. The kernel hands it runs of packets as one frame, which it cuts only where a
packet is lost. Its workers look at their queues once a tick. **Lateness** runs from the last moment at which the queue was seen empty, so it is an upper
bound: two ticks for a packet that was truly about one tick late.

The first rows are on 16 cores with a load average near 90 from other work. The streams are 2,000 connections between cities, with 0.1% loss, for 4 s.

| Version | Traffic | Packets a second | Cores | Lateness p50, p99 (ms) |
|---|---|--:|--:|---|
| 4 workers on locked threads, tick 200 µs (ddbd265) | `smoke.json`, 2 shards | 38,000 | 0.8 | 0.7, 11.8 |
| raw system calls, all threads at high priority (f07892d) | `smoke.json` | 65,000 | 1.4 | 0.5, 3.1 |
| | streams, 50 MB/s | 86,000 | 1.4 | 0.6, 12.1 |
| | streams, 600 MB/s offered | 177,000 | 2.7 | **3,178, 5,833** |
| 8 workers, tick 500 µs (44fb7dd) | none | 0 | 0.6 | 1.1, 1.2 |
| | streams, 50 MB/s | 100,000 | 1.8 | 1.0, 1.6 |
| | streams, 600 MB/s offered | 528,000 | 4.9 | 1.5, 110 |
| the same, with the 16 cores to itself | streams, 600 MB/s offered | 710,000 | 6.5 | 2.1, 41 |
| | `landrush.json --scale 0.25` | 175,000 | 2.0 | 1.0, 2.6 |
| | 8 s of `crowd.json`'s third phase in full, 100,000 names | 202,000 | 2.9 | 1.2, **174** |

**We guessed wrongly that four workers would do.** A profile puts 88% of the time in the kernel, most of it in receiving TCP inside each write, and in the sending that
an acknowledgement sets off. So the cure was more workers, and fewer wake-ups, which cost about 35 µs each in this virtual machine. The forwarder is not cheap here: allow it a
core for each 100,000 packets a second. A run in which it falls behind says so in a note.

**It does not meet its aim at the full rate of `crowd.json` on these 16 cores.** It missed no packet, but was 174 ms late at the p99, and we have not found out why. That run is no
fair test either way: the generator ran out of its 20,000 file descriptors, and the registry refused most of the load.

## Faults that kept their order, but not their times

On two busy cores the test of every fault found that a partition had cut no packet. The snapshot before it had taken 2 s to sync, so `partition` and `heal` came together.
Snapshots are now copied in the background, and changes of roster are made there too. A rollback still holds up the faults after it, and a run prints when each really happened.

## One supervisor, and one history

`ark dev`, `arklab` and `arkcheck` each started and ended processes in a way of their own. Only one of them waited for a paused process to stand still. `internal/child` now serves all three.

`arkcheck` has the stronger judge, with its own verifier and Porcupine, but its cluster has one shard, no standalone mirror and one roster. Teaching it all of those would have made a
second `arklab`. Instead both write one format, and its verifier follows changes of roster. The benchmark's contract allows new fields but no new kinds of line, so faults,
rosters and the last checkpoints ride in a field of a nearby operation. Proofs are optional, because encoding them would burden the load that is being measured.

In one run with 2 shards, 2 mirrors, 2 liars and every fault, the judge checked 406 certificates and 531 registers and found nothing. It does find the two certificates that
five liars make. At first it did not refuse a retired key, because a history did not say which rosters a client knew. Each write now does. `arklab` does not mark outages for it.
