# Changing the fold of a running registry

**The problem.** Two cures change what operators work out from the log: [adjourned windows](bugs/booted-operator-loses-the-draw.md), and [allowances after a jump of the clocks](bugs/clock-jump-stops-all-claims.md). Operators upgrade in turn, and two releases that fold differently [stop the checkpoints](bugs/upgrade-in-a-draw-convicts.md).

| Option | Outcome |
|---|---|
| Change the fold with the binary | Built and undone. Honest operators were convicted in an upgrade. |
| Switch when enough reports say that they can | Not built. One liar could withhold the thirteenth, and nine would leave four honest operators behind unasked. |
| A new field in the roster | Not built. Every released client and mirror would refuse that roster, although no reader needs the rule. |
| A suffix on the roster's version of Unicode | Chosen. |

That rule already says by which tables claims are judged. Readers take it as any text of 16 bytes. An operator of 691265f4 does not vote for `15.0.0+2`, and judges no claim under it.

**Checked** by a tester, a model, in one run on real processes. A registry that 691265f4 had founded was upgraded during draws and then amended. Old mirrors, gateways and commands went on working. An old operator exited at each draw, was not convicted, and returned once upgraded.

**The cost.** One rule carries two things, which [misled the audit](bugs/revision-excuses-bad-names.md) at first. The fold keeps both ways, since a registry may never be amended.

## Who can follow a switch

**The problem.** The roster had a field for the revision, but nothing said who could run one. The parties had to ask each other. And an operator that lacked the revision went on voting, and only refused claims, which is right for Unicode tables alone: under any other new rule of the fold it would sign other checkpoints than its peers.

| Option | Outcome |
|---|---|
| Operators state it in the log, and the fold switches by itself | Not built. It needs a threshold, and has the faults of the second row above. |
| The submitter asks nine | Not built. Four of the nine may lie, and five honest operators would be left with the registry. |
| **The submitter asks all 13 in every shard, and may excuse four by name** | Chosen. A liar cannot put the switch off for good, and a person answers for each seat that is left behind. |
| An operator that is left behind exits | Not built. Retired keys can show an operator a forged roster, and one that exited for that might never hear better. It stays up, takes no part, and says `awaits upgrade`. |

A statement is not signed, and a liar's is worthless. So the votes guard against the worst case too: no operator marks a revision good that it cannot run.

**Checked** by `TestARollingUpgradeUnderLoad`, on 13 processes of which three lie. Its next release is built from the sources with a new version of the peers' protocol, and a revision 4 under which every checkpoint differs. All upgrade in turn and two go back. The switch is refused twice, and then made with one honest operator left behind, which leaves exactly nine. Four clients write all the while with one call for each write. In the first run all of those were saved, nobody was convicted and nobody awaited a vouch. The longest wait for a new claim and update after a step was 1.6 s.
