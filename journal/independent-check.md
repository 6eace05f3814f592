# The independent check

**The problem.** Tests by a system's authors share their misreadings. `cmd/arkcheck` was written from the promises, the
documents and `go doc` of the public packages. [docs/testing.md](../docs/testing.md) has what it checks and what was run.

## Decisions

**Its own verifier.** Records and certificates are decoded from `docs/protocol.md` and checked with `crypto/ed25519`. The
document was enough: the 26 vectors for certificates of the first roster pass. Statements are not verified again, since a
stale answer shows in the history whatever signed it.

**Relays, not a firewall.** They need no privilege, so the check can be a Go test. TLS hides which operator is calling, so the
relay asks the kernel who holds the other end. Reading `/proc/net/tcp` for that took 78 ms with 32,000 sockets on the machine,
and stretched a recovery to 36 s; one `sock_diag` query replaced it. A cut stalls bytes. Unlike a real partition it lets
TCP's handshake through, and half of the heals reset every connection, so that stalled bytes are lost as well as late.

**Open-loop load.** Clients that wait for their last request send nothing during an outage, which is when it matters.

**Porcupine gets two reads for each result,** the first to end and the last to begin. Versions only grow, so the verdict is the
same, and a test compares the two ways on 5,000 random histories. Its search is exponential in overlapping reads.

## Can it fail?

- 34 doctored histories each break the promise that they should (`judge_test.go`).
- Five liars, seed 1, twice: two records for one version, lost writes, stale lookups, and 30 and 48 names not linearizable.
- A cluster whose 13 disks were emptied and initialised again: all 1,505 sightings of records were reported lost.

## What went wrong, all of it in the check

- **A write was saved during a partition of 6 from 7** (seed 3). The certificate had 5 honest signers and all 4 liars, two of
  them from the other side: liars hold each other's keys. The test's premise, that no side has 9 signers, was wrong. The same
  partition now also cuts off each honest seat that would be a ninth on a side with a liar, which leaves a side exactly one short, and the check
  is unchanged. It does show that "writes proceed *only* while 9 honest operators can reach each other" is not literally true.
- **A stall went unreported** in the first run with five liars. One client gave up after 60 s and the schedule stopped, but
  others had written that name meanwhile, so `progress` passed. Giving up is now a violation, and the second run reports it.
  Seeds 1 to 9 ran before that; none waited more than 2 s.
- **Five paused operators died of SIGHUP** when the shell that had started the check exited. Each has its own process group now.

## Seen, and within the promises

- Wiped or rolled-back operators took up to 15.5 s to be seen live. In that run (seed 8) all 13 had been killed during the
  recovery, and the next checkpoint took 10 s. The figures include up to 4 s in which `Status` waits for a silent liar.
  Seeds 11, 29 and 31 took 13 to 15 s in the same episode. The logs were not kept, so we traced 14 more such episodes, in which
  the worst was 7.9 s. The open checkpoint climbs rounds during the partition and keeps them across the restart, and from round 5
  a coordinator first pauses for over 2 s. One that is awaited and does not propose then costs over 4 s, and a recovering operator
  was awaited. It no longer is (439b508). That fits the 10 s, but we did not see them again, before the fix (5 episodes) or after (9).
  Seed 8 in full, at 293ad5c, waited 8.7 s at most.
- A version 2 sent a second before its claim gives the name away: in seeds 1 to 6, 96 of 832 such claims were lost, against 10 of 3,051 others.

## Not done

More than one shard, standalone mirrors, changes of roster, wrong clocks and real power cuts. Writes all go through `Submit`,
so `Claim`, `Set` and `Transfer` are not driven. Every client knows the genesis file's roster and lives for the whole run.
