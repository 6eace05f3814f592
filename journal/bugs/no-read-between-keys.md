# Even stale reads are refused in an outage that begins just after a change of key

**It is open.** No answer is wrong.

**Found by** a model that read the documents. It is the cost of the fix for [laggards-ledger](laggards-ledger.md#the-second-fix-no-exception).

**The cause.** Until the new roster's first checkpoint, a retired key may have signed every one. A reader cannot tell those from checkpoints that this key, four liars and four laggards have forged.

**What was tried.** Two rules that accepted such a checkpoint let a thief's record through, as that page describes.

In [a third](../../experiments/progress/no-read-between-keys.patch), the draft of a change names the ledger as it then stands, so the offline keys sign that. No server keeps an old tree of names, so the reader fetches that ledger's pages. It rests on no retired key, and it found a name in the outage. But it is not kept:

- Each lookup downloads the whole ledger: 117 kB for 1,000 bare names, and so [some 10 GB](../../docs/sizing.md) for 40 million.
- A name that was claimed while the draft was being signed was called unclaimed. Signing can take days.
- A change that names no ledger, as in the test, is still followed by refusals. For such a change [no rule can be safe](laggards-ledger.md#what-the-first-fix-left-open).

**What to try next.** The same, with a request for just the page that holds a name. That could prove a record, but no absence. All verifiers would need a new field of the roster.

**The test.** `TestAStaleReadIsAnsweredBetweenAChangeOfKeyAndTheNextCheckpoint` in client is expected to fail. `TestNothingIsReadBetweenAChangeOfKeyAndTheNextCheckpoint` demands the refusal, and a cure must replace it.
