# One false share barred an operator's shares until the epoch ended

**It is fixed.** It came with [own shares](../own-share.md), and was never released.

**How it showed.** Among four seats, one sends a false share and is well from then on. Later an envelope is due that only three have shares of, and one of the other two stops. The fold then stood still, although a quorum was running and had enough shares.
That is one fault more than is promised, but the registry came through it before own shares.

**The cause.** A peer that had been caught was never asked for a path, although a path proves a share whoever sends it.

| Cure | Verdict |
|---|---|
| Believe everybody again once a block has waited for `Patience` | Not built. A large block can take that long anyway, and [one false column](false-column-in-a-draw.md) would then hold it up |
| Put the envelopes that are still short of shares in doubt, and ask all for paths | Built. It also waits for nine columns, so that no honest claim is among them |

**The test.** `TestAMendedOperatorsSharesCountAgain`.
