# The last check

**At 2b6dcc1, no promise was broken and nothing stalled**, on one machine or on separate ones with power cuts. The check began at
af1dc12; three fixes of stalls came in meanwhile, so it was repeated. The checker wrote none of the system, read only its documents
and tests, listed the [promises](../docs/testing.md) afresh, and built from clean exports. Every run is reported, and none was repeated to make it pass.

## One machine

`arkcheck --seed N`, three or four at a time, on 16 of 32 shared vCPUs of an Intel Xeon, model 207. Each seed has 2 to 4 liars.

| Commit | Seeds | Writes | Lookups | Episodes of faults | Broken | Worst wait for progress; for a return |
|---|---|--:|--:|--:|--:|---|
| af1dc12 | 101-115, 121-135, 141-155 | 299,349 | 470,868 | 495 | 0 | 2.3 s; 9.6 s |
| 2b6dcc1 | 161-163, 171-173, 181-183, 191-193 | 80,283 | 125,707 | 132 | 0 | 1.6 s; 7.3 s |

arkcheck does not draw `late`. For seeds 141-155 and 181-183, `--arklab` named a script that put it in place of `slow` in the
workload; 16 of those 18 had such a liar.

## Virtual machines

Thirteen operators on 2 cores each (AMD EPYC), with no added delay. A power cut drops what the kernel had not synced: an unsynced
file that we left on each machine was gone after one. A fourteenth machine recorded with arkcheck for 150 s, while `arklab bench` offered
5,000 lookups and 1,500 writes a second and checked its own history. Then the power of all 13 was cut once more, and both read everything back.

- **A**, with 3 liars that have all nine behaviours between them: power cut of 4; of all 13; a one-way partition of 5 from 8; a pause of 4;
  a power cut and wipe of one honest operator; all 13, with only 9 back at first; all 13 again.
- **B**, with 4 liars, and disks held to 300 operations a second so that more is unsynced: power cut of all 13; of 4 honest; of all 13
  during a one-way partition with the liars on both sides; a pause of one; all 13 twice, 6 s apart.

| Commit | Faults | arkcheck's writes; lookups | Bench's operations (refused) | Names read back | Broken |
|---|---|--:|--:|--:|--:|
| af1dc12 | A | 19,996; 28,426 | 970,490 (54,596) | 3,560 + 91,818 | 0 |
| 2b6dcc1 | A | 19,603; 27,916 | 970,509 (62,461) | 3,450 + 91,873 | 0 |
| 2b6dcc1 | B | 19,695; 30,542 | 970,640 (2,735) | 3,431 + 92,111 | 0 |

No operation of the bench was left unresolved, only liars were convicted, and no operator's log has a panic. Most of these faults
leave fewer than 9 honest operators, so requests waited, for up to 28 s, or were refused. Latency was normal again within about 10 s of each repair.

## Noticed

- **Liars win some uncontested names around an outage**: 110, 102 and 46 of about 73,500 in the three runs. In the last two we timed the
  losses. All were claims begun during a fault, just before one, or while its backlog cleared; none in calm. The threat model
  allows it for a claim that the honest did not get, or turned away. A client cannot see whether each of these was such a claim.
- **The simulator no longer catches the mutation *dropping eligibility*** in 20,000 seeds, at either commit, so
  `go test ./internal/lab/sim -run Mutations -mutate` fails. It once took about 4,000. The other 20 were caught at af1dc12.
  `TestTheFirstClaimWins` in `internal/core/agree` does catch it. It needs a scripted attack; the number of seeds was left as it is.
  (b77663c added one, and changed nothing else. All 21 are caught again.)
- On the virtual machines, progress is demanded only at the end, and `quorum` is not checked. No run had several shards, a standalone
  mirror, a change of roster or a wrong clock.

## Once more, by a second checker

Another checker, who also wrote none of the system, built 2b6dcc1 from a clean export and ran each of these once, on virtual machines
of 8 cores (AMD EPYC). **No promise was broken and no seed failed.**

- **Separate machines.** Thirteen operators, with the 3 liars and the load of A, for 115 s: power cut of 4; a one-way partition of 5
  from 8; a pause of 4; a power cut and wipe of one honest operator; power cut of all 13, twice. arkcheck recorded 15,369 writes and
  23,021 lookups. Of the bench's 743,998 operations, 5,938 were refused and none was left unresolved; the longest took 13.9 s. After
  one more power cut of all 13, both read everything back: 2,681 and 73,232 names. Only the liars were convicted, and no log has a
  panic. Here too some uncontested claims lost, 43 of 56,379; we did not time them.
- **One machine.** `arkcheck --seed N` for 301 to 314, each on a machine of its own: 101,139 writes and 159,388 lookups. The worst
  wait was 1.1 s for progress, and 8.1 s for a return.
- **The [simulator](simulator-of-the-second-core.md).** Seeds 1 to 1,000,000 all pass; 15,965 of them end without a verdict.
