# The note in memory, and the vouch

**The problem.** Nothing on a disk can show that the disk has not been put back ([five-snapshots](bugs/five-snapshots.md)). But if every start needed a rejoin or a person, a crash of five processes would stop the registry.
Rejoins were costly too: from the fourth restart of all in a row, an idle registry was out for 11 to 18 s.

**The decision.** A copy of the log's position lies in a tmpfs, with what speaks for the log and the last grant. No snapshot of a disk holds it, and a boot removes it.

## Where it lies

| Option | Why not |
|---|---|
| systemd's `RuntimeDirectory`, as in the first draft | `init`, `rescue apply` and `vouch` run outside the unit, mostly as root, and would not find it. An operator started by hand had none. Two places also open a hole: a run that uses the second leaves the first one's note looking current |
| one file of a fixed name in `/dev/shm` | Another user can take the name first, and the operator's user cannot replace a file that root's `init` has left |
| the boot's id, on disk | A restore on a machine that has not booted brings it back |
| a TPM's counter of starts | It misses a snapshot from within one run, and a virtual TPM may be restored too |

So each command makes a file of its own in `/dev/shm`, with a serial number and a random end to its name, and the newest that belongs to root, the user or the data's owner counts.

## What the first draft got wrong

- It took any stamp that was at least as new as the note. A run in a container with its own `/dev/shm` makes a newer stamp, and a snapshot from within that run then passed. The note now names the run exactly.
  A kill between the note and the stamp would cost the operator its trust, so for that moment the note names both runs.
- A note that was ahead of the log only withheld trust, and the next start overwrote it. It is proof of a restore, and now sets the log aside as the keep does.
- `vouch` left a mark in memory, which an operator in another container could not see, and which systems without a tmpfs could not hold. It is now a file in the data directory that names the present run. A snapshot may hold it, but no later run has that number.
  The price is that only a running operator can be vouched for.
- The position is written after each fsync and before the vote leaves. So a log may be a frame ahead of its note, and that frame was never said.

## A first start

A founding or a rescue with a seat missing needed a vouch from everybody. But whoever runs `init` has just said that the key has signed nothing, so that command writes a note too. It must not count as a vouch: a second `init`, after a disk was lost with its keep, would let an empty log vote.
So the declaration lapses once the operator's ledger has a checkpoint under a roster that seats its key. Asking the peers during `init` was the other way, and fails just when they are down. A new key on the old key's directory inherits the same weak trust, and never the grant.

## Rules that went

- "Give the keep a disk of its own." One snapshot of both directories now gains nothing. One lost disk that takes both makes the operator refuse to start until it has `genesis.rosters`.
- "Delete `progress` when you go back." See [upgrade-called-off](bugs/upgrade-called-off.md).
- "`/readyz` is not enough." It is true only once the operator is proven, and has heard from a quorum. The second condition came from a test: with its grant, an operator that ran quite alone called itself ready.

## Measured

`ark dev` on four cores of a machine with much other work, one run each.

| | Before | After |
|---|---|---|
| From a restart of all to the first fresh lookup, in a row | 2.6, 2.6, 2.3, 12.5, 14.4, 18.0, 18.4 s | 1.3, 1.4, 1.4, 1.3, 1.3, 1.2, 1.3, 1.5, 1.5, 1.0 s |
| The slowest claim, while all 13 are restarted in turn by SIGTERM | 1.26 s | 0.54 and 0.34 s, against 0.36 s with no restart |

The earlier figures are from ten cores. The load was 50 claims, 50 updates and 500 lookups a second, with no delays, and nothing failed.
In one run of the wide check, while the machine's load average was 300, one restarted operator took 13.4 s to be ready. Its logs were not kept, and the same seed did not show it again.
