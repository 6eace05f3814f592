# The third core under faults

A second reader, who wrote none of the core, listed what the documents promise, ran 13 operator processes under load while they failed, and judged what the clients saw.
**No run broke a promise of safety.** Three things were slow to recover, and are described [below](#what-was-found).

Everything ran on 12 cores of a shared virtual machine (AMD EPYC, 32 cores, a load average of 40 to 100), so the times say little about speed. A kill drops what the process had not synced, but no machine lost its power.

## Where the checker was blind

`arkcheck` was written for a core without a leader. Its faults fall by chance, it made no change of roster, and it knew only of the evidence that operators had found for themselves. So it has two additions:

- **`arkcheck --aimed`** asks who leads, and strikes there. It kills the next leaders, or pauses, deafens, mutes, wipes or rolls them back, and damages their files. It kills everyone during a change of view.
  It holds an outage for longer than a seat holds a write. It gives the leader a new key as [the runbook](../docs/recovery.md#a-new-key-for-the-same-operator) says, once with a blackout before the epoch has ended. It takes three minutes, and `make test` does not run it.
- **`innocent` compares the signatures in all the certificates that clients got**, by the protocol's rule for evidence.

To see that the checks can fail, the code was broken in four ways and run under `--aimed`:

| The break | What caught it |
|---|---|
| An early endorsement is kept from readers | `fresh`, 1,728 times, and `linearizable` |
| An operator overlooks that its disk is old | `innocent`, from the operators' evidence, and also from the certificates alone |
| The write-ahead log is not synced | `progress`: the registry did not return from a blackout |
| Nobody complains of a leader | `progress` |

## What was run

The load has claims, races for one name, updates, rival updates, transfers and lookups. The runs of `arklab bench` were judged by its own checker and by `arkcheck`.

| Runs | Faults | Liars |
|---|---|---|
| `arkcheck`, seeds 1 to 3 | its usual episodes | 2 to 4 |
| `arkcheck --aimed`, seeds 1 to 3 | as above | none, 2 and 4 |
| Two shards and a mirror | three changes of roster, during crashes, a blackout and a partition; a wipe and a rollback | none |
| Changes of roster among liars | two changes, a rollback, pauses and a blackout | 3, of which one leads |
| Four leaders, at 440 writes a second and twice at 3,500 | the first four leaders killed and wiped; the next four rolled back; a blackout | none |
| A gang that steals and shuns | a wipe, crashes, pauses and a change of roster | the first 3 leaders |
| Seven random schedules, five with world-wide delays and two with two shards. One ran twice, at 1,100 writes a second | a kill, pause or partition every few seconds, with no wait for recovery; wipes, rollbacks and a change of roster among them | 0 to 3 |

Most ran at 819d359 or 41e095b. Seven of them were repeated at a1673ca, after the cures that a review had led to, and the second of each heavy pair ran at 02e050a. In the heavy runs `arkcheck` judged a tenth of the names.

**`ark updates`** was checked against [dns.md](../docs/dns.md) on `ark dev`, with messages that were made by hand: 29 kinds that must be refused, text that tries to become lines of the zone, and replays, also after a `kill -9`.
Then six tools counted up by compare-and-swap through two servers, while five operators were paused, four were killed, and a server was killed. Every NOERROR was saved, no other error but SERVFAIL changed anything, and no count was taken twice.
The check fails when the server ignores the types in a grant.

## What was found

1. **An operator that crashes while it rejoins waits out `rejoin_checkpoints`.** The log grants the nonce that it has just forgotten, and refuses the next. Such a return took 35 to 52 s, where others took a few. The default has since been halved, after which the longest return took 29 s.
2. **Ordinary trouble buys lying leaders time.** The patience doubles with the changes of view that have not been forgiven, whether or not they came in a row. In one heavy run, with exactly nine honest operators that were short of CPU,
   short partitions had run up seven changes. Two liars then led for 11 s each, though one had been convicted, and an honest leader was deposed after 13 s. **No claim was saved for 38 s, and no update for 27 s.**
   In the second such run the longest gap was 9 s, but nothing had been done to cure it. At light load it was 11 s.
3. **A backlog of updates drains slowly.** At 3,500 writes a second, 11 and 15% of updates were still refused 20 s after a blackout, while every claim had its outcome. Without faults none was refused. The load was itself short of CPU, and its owners had writes queued, so the cause is not known. Where the processor is not short, [a backlog drains at the road's full rate](fault-check-of-the-road.md#3-an-overload-on-two-shards-did-not-drain-in-time).

A dead leader did not hold up updates: with four leaders killed at once, their 99th percentile stayed under 0.5 s while that of claims was 2.1 s. With the leader paused it was 2.2 s, about the time for which a client waits for a seat that is connected and silent.

Rescues, wrong clocks, full or slow disks and lost packets were not part of this check.

The check was repeated at 6283a1b, after the last change to the core, without the heaviest runs. All eight of its parts passed. The longest wait for a wiped operator's return was 36 s.
