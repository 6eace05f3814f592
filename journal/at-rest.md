# What the registry costs at rest

An idle `ark dev` should take under a fifth of a core, and its disk should not grow. It took about one core, and its directory swelled to 105 MB every five or six minutes.
It now takes **0.15 to 0.16 cores, and its directory stays between 0.5 and 1.7 MB**.

The figures are the CPU time of the 13 operators, five mirrors and the DNS gateway, as the scheduler counts it. They ran on five cores of an AMD EPYC virtual machine whose other cores were busy, and repeated runs differed by up to a third.
Before, there were 0.73 to 0.95 cores here. An earlier measurement, free to use all 32 cores, had 1.1, and that one has not been repeated.

## Where it went

We had expected signatures, and Go's scheduler spinning over 32 cores. Signatures were a tenth, and `GOMAXPROCS=32` cost about the same as 5. Most of the time went on **waking a process**, which here costs about 200 µs
in the kernel and the runtime, whatever the process then does. So the thing to count is how often each is woken.

| Trial, for 10 s each | Cores |
|---|--:|
| As it was | 0.95 |
| With one core for each process | 0.63 |
| With no checkpoints at all | 0.43 |
| With no checkpoints, and half as many pulses | 0.35 |

## What changed

- **The fold rests.** Half of the cost was two empty checkpoints a second, each with its blocks, votes and six or so synced frames. With no tally open, an operator now waits five seconds for its tick. Whatever is due has a tally until a checkpoint holds it,
  so nothing that a client wants can be waiting. The first decided receipt ends the rest, and the overdue tick then leaves at once.
- **Operators at rest send a third as many pulses.** The leader does not slow down, so its death is noticed as soon as before. A pulse that a peer is waiting for is not held back either.
  A resting operator sends its pulse when another's has woken it anyway. They fall into step by this, which took 0.18 cores to 0.15 and 0.11.
- **A link to a near peer is not kept warm.** Each of an operator's 84 connections woke every second to look at its TCP window. That stops where the first window is already large enough.
- **Probes of the links go every four seconds.** At one a second the total was 0.21 to 0.23 cores, and at one in two seconds 0.18. A silent peer is logged after about ten seconds, where it was eight.
- **A segment of the write-ahead log ends after eight checkpoints**, however small it is, since only whole segments can be deleted. A smaller size would have cost a busy operator many more files. The directory now shrinks every 40 s.
- **`ark dev` gives a process four cores at most.** At rest, 32 had cost 0.18 where five cost 0.15.

## What is counted in checkpoints

| | At rest |
|---|---|
| The life of a tally | There is none |
| `rejoin_checkpoints` | The fold does not rest until so many have passed in the epoch. Otherwise a seat that lost its disk twice would wait ten times as long. So a new registry is busy for its first 15 s |
| A complaint's era | It lasts 50 s, so hiccups have longer to add up. That can cost a change of view while nobody writes |
| What is kept for peers | The last bundles stay for 20 s longer |
| Mirrors' lag, `ark status` and fresh lookups | They compare numbers, and never look at a checkpoint's age |

A leader that sends pulses and decides nothing is found out up to five seconds later than before, or by the first write, which then waits for the change of view.

We first rested for ten seconds. The simulator demands that a log be trimmed, over 15 checkpoints, within 90 s, and that failed. Five seconds keeps to it, and by the price of a checkpoint should cost about 0.02 cores more.

## The first claim after a rest

`ark claim` took 77, 63 and 58 ms after 16 s or more of silence, and 53 to 98 ms for the three that followed each of those. The simulator holds a claim after a minute's rest to the same time as one before it, and likewise its checkpoint.

What remains is the pulses, the checkpoints, and the mirrors' pings and keep-alives.

## A test that the rest had blunted

`TestAttackByDeletingTheNewestFilesOfALog` watched a log being trimmed for three seconds after a claim. At rest too few checkpoints fell in that time, so it went on passing, but no longer caught its mutation.
Watching six checkpoints at rest did not catch it either, since the moment that the test looks for comes only with some checkpoints. So the test keeps its fold from resting, and catches the mutation as before.
Every other mutation was still caught.
