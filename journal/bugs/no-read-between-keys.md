# Even stale reads are refused in an outage that begins just after a change of key

**Found by** a model that read the documents. It is the cost of the fix for [laggards-ledger](laggards-ledger.md#the-second-fix-no-exception).

**The cause.** Until the new roster's first checkpoint, a retired key may have signed every one. A reader cannot tell those from checkpoints that this key, four liars and four laggards have forged.

**What was tried.** Two rules that accepted such a checkpoint let a thief's record through, as that page describes.

In [a third](../../experiments/progress/no-read-between-keys.patch), the draft of a change names the ledger as it then stands, so the offline keys sign that. No server keeps an old tree of names, so the reader fetches that ledger's pages. It rests on no retired key, and it found a name in the outage. But it is not kept:

- Each lookup downloads the whole ledger: 117 kB for 1,000 bare names, and so [some 10 GB](../../docs/sizing.md) for 40 million.
- A name that was claimed while the draft was being signed was called unclaimed. Signing can take days.
- A change that names no ledger, as in the test, is still followed by refusals. For such a change [no rule can be safe](laggards-ledger.md#what-the-first-fix-left-open).

**No cure is free.** Eight operators that show the old key's last checkpoint look just like four liars and four laggards that show a forged one, so a reader takes both or neither. The read is promised, and the forgery takes five bad keys, so the reader now takes them, as narrowly as it can.

**The cure.** A stale lookup that finds no other answer takes a record that five seated operators have just shown under the outgoing roster. It does not if it was handed the change, or has seen the new roster at work. [The first fix](laggards-ledger.md) took such a checkpoint from any one server, so a liar could show it long after all had healed. Now an honest operator must still be cut off at the moment of the read, and the reader must reach no server that has gone on. Nothing is stored for this, and the verifiers are unchanged: the Go client judges those answers with a second verifier that lacks the change.

**What is left.** That corner is a [stated limit](../../docs/security.md#too-few-operators). Fewer than five operators give no answer, and Python, the page and audits still refuse.

**The tests** are in client/stale_between_keys_test.go.
