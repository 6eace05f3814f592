# Even stale reads are refused in an outage that begins just after a change of key

**It is open.** No answer is wrong.

**Found by** a model that read the documents. It is the cost of the fix for [laggards-ledger](laggards-ledger.md#the-second-fix-no-exception).

**The cause.** Until the new roster's first checkpoint, a retired key may have signed every one. A reader cannot tell those from checkpoints that this key, four liars and four laggards have forged.

**What was tried.** Two rules that accepted such a checkpoint let a thief's record through, as that page describes. Nothing has been built since.

**What to try next.** The change names a recent checkpoint of each shard, which the offline keys sign. Every server must then keep that checkpoint's tree of names until the handover is over, and all verifiers need the new field.

**The test.** `TestAStaleReadIsAnsweredBetweenAChangeOfKeyAndTheNextCheckpoint` in client is expected to fail. `TestNothingIsReadBetweenAChangeOfKeyAndTheNextCheckpoint` demands the refusal, and a cure must replace it.
