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
