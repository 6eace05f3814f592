# The last whole check of protocol 3

These are the counts that stood beside [the promises](../../cmd/arkcheck/promises.md) in the release db7e27c. A language model had listed those promises at d98578b, each at the full strength of its source.
P11, P24, P27, P43, P47, P54, P55 and P66 to P68 have since been reworded to say what the product does, and their former words are given here.

The results below are of commit 5f34022, with seed 10301: 126,726 writes, 252,753 fresh reads and 55,115 stale ones in the plans of the wide check. All 30 parts passed, though the workloads [refused much](../wide-check.md#a-run-after-the-undoing), which no judge has a limit on.
No lookup was wrong, and no saved write was lost that a rescue had not listed. The run does not stage [the known issues](../../README.md#known-issues) on purpose, so "held" says nothing of them.
A count is of comparisons by the wide check's judge. Two to four parts ran at a time, each on 8 cores of one machine, and no real machine lost its power. [The journal](../wide-check.md) has every run, with those that failed.

| | Result | Former words |
|---|---|---|
| P1 | Held: 98,967 |  |
| P2 | As P3 |  |
| P3 | Held: 309,811 |  |
| P4 | Held: 320,558 |  |
| P5 | Held: 139,343 |  |
| P6 | Held: 107,147 |  |
| P7 | Held: 239,780 |  |
| P8 | As P10 |  |
| P9 | Held: 11,200 |  |
| P10 | Held: 1,506, the longest in 5.9 s |  |
| P11 | Held: 671 | Reads of certified state still verify with fewer than 9 operators. |
| P12 | Held: 1,800, the longest in 1.6 s |  |
| P13 | As P44 and P51 |  |
| P14 | Held: 4,256 |  |
| P15 | Not checked on this code. [Earlier runs](third-core.md) met it only in part |  |
| P16 | As P1 to P7 |  |
| P17 | Held: 90 |  |
| P18 | Held: 94 |  |
| P19 | Held: 742 |  |
| P20 | Held: 51 |  |
| P21 | Held: 6,180 |  |
| P22 | Held: 27,921 |  |
| P23 | Held: 433,748 |  |
| P24 | Held: 59,557 | Sending the same record, or running the same command, again is harmless and never applies a change twice. |
| P25 | As P4, P6 and P22 |  |
| P26 | Held: 14,812 |  |
| P27 | Held: 2,899 | A released name can be claimed by anyone, as its next version, and the old owner has no more say. |
| P28 | Held: 4,143 |  |
| P29 | Held: 26,054 |  |
| P30 | Held: 1,446 |  |
| P31 | Held: 7,404 |  |
| P32 | Held: 27 |  |
| P33 | Held: 4,346 |  |
| P34 | As those |  |
| P35 | As P6 and P7 |  |
| P36 | Held: 4,446 |  |
| P37 | [Not met under the strongest attack](third-core.md#under-attack) on separate machines, where it has not been run since the fixes. On one machine [nine of the last ten sieges](../bugs/updates-refused-in-a-stall.md) passed, and one failed by one update of 88. This run did not judge it. In an earlier one, without its faults, `thieves` [refused 4 of 301 updates of the victims' names](../wide-check.md#a-run-in-which-keys-failed), and no lookup |  |
| P38 | Held: 224,462 |  |
| P39 | Held: 17,349 |  |
| P40 | Held: 7,250 |  |
| P41 | Held: 32, the longest in 6.7 s |  |
| P42 | Held: 4, the longest in 3.4 s. An earlier run broke it, for [a name with rival updates](../bugs/rivals-in-a-standstill.md), and that is still open |  |
| P43 | Held: 3,153, the longest in 6.0 s | An operator that restarts or falls behind, however far, resumes and becomes live by itself. So do all 13 after a power cut. |
| P44 | Held: 303, the longest in 15.7 s |  |
| P45 | Held: 16, the longest in 0.1 s |  |
| P46 | Held: 16, the longest in 3.7 s |  |
| P47 | Held: 4,035 | `ark status` shows every operator that is up, and `/readyz` is true exactly when a server is live. |
| P48 | Held: 807, the longest in 4.5 s |  |
| P49 | Held: 41 |  |
| P50 | Held: 317 |  |
| P51 | Held: 677, the longest in 5.5 s |  |
| P52 | Held: 23, the longest in 11.2 s |  |
| P53 | Held: 2,691 |  |
| P54 | Held: 4,416 | A rescue keeps each write that an honest signer still has or lists it, convicts nobody, and is followed by mirrors and clients. |
| P55 | Held: 307 | Operators can be upgraded and taken back one at a time with no loss. |
| P56 | Held: 43,598 |  |
| P57 | Held: 16,723 |  |
| P58 | Held: 580 |  |
| P59 | Held: 15,236 |  |
| P60 | Held: 42,463 |  |
| P61 | Held: 6,742 |  |
| P62 | Held: 3,938 |  |
| P63 | Held: 27,235 |  |
| P64 | Held: 6,415 |  |
| P65 | Held: 100,201 |  |
| P66 | Those tests are in `make test` | The web page sends a claim only sealed, and says Saved only of a certificate that it has verified. |
| P67 | Held: 3,088 | Exit codes tell the truth: 0 saved, 3 lost, 4 proven to have no owner, 5 and 6 nothing changed, 7 unknown. |
| P68 | Held: 252 | A certificate or saved lookup verifies offline, and a lookup with a challenge shows the name as of after the challenge. |
| P69 | Held: 18 |  |
| P70 | Held: 2 |  |
| P71 | Held: 2,577 |  |
