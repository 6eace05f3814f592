# A wrong `--ledger` left an operator halted, and `apply` then refused it

**Found by** an attacker of the fix for [mirror-rescue](mirror-rescue.md).

**How it showed.** The operators had applied a rescue and started, and none had the ledger. One stopped and applied again, as the guide says, but named a wrong directory.
With the right one it was then told that it had already run since that rescue, and should just be started. The registry stayed without its ledger.

**The cause.** An operator that waits for pages writes nothing to its log, so `Apply` took it for one that had not started, halted it, and began afresh. The failure left it halted.
But [the keep](five-old-disks.md) knew of the start, and refuses a halted operator that has run.

**The fix.** Once the plan has been applied, `Apply` only supplies the ledger, and touches neither the log nor the file `halted`. It costs nothing.

**The test.** `TestSupplyingTheLedgerNeverHaltsTheOperatorAgain` also crashes at every step. The case that first showed it was run again on real processes, and the registry came back.

**Tried against it.** A second reader ran 400 random sequences of eight steps on a disk in memory: applying with no ledger, the right one, an empty one or a damaged one, with crashes, starts and further halts between.
No later `Apply` changed the halt or cut the log of an operator that had run, and the right ledger was always taken at the end unless the operator had halted again. The command and its check of the keep were only read.
