# No alert fired for a mirror that never stored a checkpoint

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** A mirror whose `ark_mirror_checkpoint` stayed at -1 or 0 matched no rule.

**The cause.** `ArkMirrorStalled` leaves such a mirror out, since a first copy of the ledger may take longer than its five minutes.

**The fix.** `ArkMirrorEmpty` opens a ticket after an hour. A sound copy that takes longer raises it too.

**The test.** `watching.txtar` in cmd/ark.
