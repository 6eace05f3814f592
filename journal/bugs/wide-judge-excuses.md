# The wide check's judge had been taught to excuse three things

**It is fixed**, but for the excuse that belongs to [no-read-between-keys](no-read-between-keys.md). A model that read the documents found it.

| Excuse | What became of it |
|---|---|
| `Claim` may lose to a version that was replaced up to 30 s before | It hid [loser-shown-an-old-winner](loser-shown-an-old-winner.md), and is gone. The judge's own test counts that case among the lies. |
| A stale read may be refused between a change of key and the next checkpoint | That is a bug with its own page and test. |
| A gateway's clock is set back by 110 s, where it was 19 minutes | The behaviour was changed on purpose: signatures are shorter, so a gateway may be only two minutes behind. The clock still jumps 19 minutes ahead. |
