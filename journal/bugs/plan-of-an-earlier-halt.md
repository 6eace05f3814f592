# The plan of a rescue that was called off could be signed later, and lost every write since

**Found by** a tester of the operator's tools, at 6567bc0e.

**How it showed.** Four parties halted, made a plan, and called the rescue off, as the guide allows. A claim was saved. Later two disks were lost, all halted again, and they signed the old `plan.json`.
The fingerprints agreed, and it said that it gave up nothing. `apply` discarded the survivors' logs and their newer pages, and the name had then "never been claimed". It takes no liar, but the same slip by every signer.

**The cause.** Nothing told one halt from another. The file `halted` was empty, and a plan named only the seats that had given a survey.

**The fix.** A plan is tied to the halts that it was made from.

- A halt draws a nonce, which is in its survey. Without it, a disk that was empty at two halts would give the same survey twice. The file `halted` holds the nonce and the survey's digest, so the command can be repeated, and deleting the file ends that halt for good.
- `halt` shows the start of the digest as a *halt code*, and a plan lists the codes of its surveys.
- `sign` needs the party's own code for every shard. The offline machine cannot know what is present, so something must be brought to it. A file would not do, since the old survey lies beside the old plan. No command shows a plan's codes.
- `apply` refuses, before it changes the ledger or the log, unless every copy of the plan has the code that is in `halted`. The signatures do not cover the codes, so one copy's word is not enough.
  A late-comer looks just the same, and may be needed among the nine. It adds `--despite-unsurveyed`, and a copy of its log is kept. The file `halted` stays until the last step, so a repeat after a crash passes as the first try did.
- `plan` refuses two different surveys of one key, since the old one could count among the five logs. An old copy of a ledger was refused already, once a present survey showed a newer checkpoint.

**What it cannot do.** Only its author can tell that a survey is old. To the others it looks like that of an operator which has long been down. Its author does not sign, and its `apply` refuses.
A party that types an old code beside the old plan still signs. `apply` then keeps its disk, but nine signatures cannot be taken back.

**The tests** are in internal/cli/govern/rescue_called_off_test.go. `TestAKeySignsOnlyAPlanOfItsPartysPresentHalt`, `TestApplyLeavesAloneADirectoryThatHasHaltedSinceThePlan`, `TestALateComerAppliesAPlanWhenToldToAndKeepsItsLog` and
`TestAPlanIsNotMadeFromTwoHaltsOfOneOperator` each fail without their check. The first case was run again on real processes: the old plan was refused with the new codes, and with the old codes every `apply` refused it. The new plan then kept the name.

**The cost.** A signer types 16 characters for each shard, and a late-comer needs a flag. So do all, if they name a liar's copy from which the codes have been removed.
Surveys are in version 3, and older ones are refused: halt again. The file `halted` is in version 2, and an older one still keeps the operator from starting. An older plan cannot be signed, and if it is signed already it needs the flag.
