# Liars could have a window to themselves

**It is fixed**, up to [a limit](../../docs/security.md#a-race) that no rule can remove. No release had it.

**How it showed.** Four liars give honest bundles no receipts, so an honest claim needs all nine honest operators. One of those was paused from the bell until the first window had ended. The liars' own claims became due with their receipts, and won every name for which they were entered. Honest claims stayed sealed, and came a window late.

Lying leaders could do the same with no help, by leaving one honest seat's reports out until they were deposed. In the simulator four in a row kept honest claims out of a window of 5 checkpoints, and not out of one of 6.

**The cause.** A window is counted in checkpoints so that a stall cannot shorten it. But five ticks end a checkpoint, and the liars can sign it, so the log can stand still for honest claims alone.

## Why a limit must remain

Take two runs, in each of which operator H says nothing, and some envelopes get eight good bits and four bad ones.

1. The four lie, and the envelopes are honest.
2. The four are honest, and a mob has spoilt their shares. H has crashed, and is the only fault.

The other eight hear the same in both, since nobody can check another's share. In the second the window must end, or one dead machine and one stranger would stop the opening for good. So it ends in the first too.
Nor may those envelopes be opened with it. Eight good bits can be four honest ones and four of the liars', who would then read a claim that nobody else can open, and take its name in the next window.
So the only thing left to choose is how long a window waits, and who can make it wait.

## The options

| Cure | Verdict |
|---|---|
| A tick waits until the reports that its operator has heard are decided | It stops only the leaders. A report that eight honest operators have heard could then hold up every checkpoint, and depose nobody |
| Wait for as long as five lanes have a bundle between five receipts and nine | This was the favourite, and it is wrong twice. Liars can give receipts that mark everything bad, and they can shut out four honest lanes unseen |
| Each seat sends an envelope that it knows to be good, and nine of those must be due | A mob cannot fake that. But a client hands its claim to five seats, and 9 in 10 such sets hold a liar, so the liars know which envelopes to let through |
| An operator proves that its share is bad | It would have to reveal the secret that it shares with the claimant, which unwraps its share of the true envelope too |
| Wait up to a bound in every window, whenever a claim is stuck | One liar could make every window of a week ten times as long |
| One store of waiting for the whole shard | The liars would empty it, and then use a true outage. The model finds that |
| A store for each pair of a lane and a seat | Nobody can be framed, but four liars can empty 84 of them |
| **A store for each seat, spent only on that seat's own fault, and a bound for each window** | Chosen |

A seat is at fault if its ticks have stopped, or if its receipts are lacking in five lanes. Liars can fake neither, except while they lead. One stuck claim is enough, and with none stuck a dead operator costs no time at all.

The window begins again, and does not merely pause, since the claimants who were refused meanwhile need time to come back. A tally lapses after 10 checkpoints, and the evidence with it, so in a draw a seat bundles such a claim again where it would have refused it.

The bound is 120 checkpoints, or one to two minutes, which is meant to cover a reboot and an administrator's vouching for the disk. Without that word the operator needs a rejoin, which waits for the window, so the window waits in vain. It is no higher because an epoch cannot end in a window, so a rejoin and a change of roster wait too, and because the write-ahead log cannot be trimmed past a waiting bundle.

**The tests.** `TestAWindowWaitsForAnOperatorThatHonestClaimsNeed` and `TestAttackByCensoringThroughoutAShortWindow` in the simulator, those of `executor/absence_test.go`, and the world "an absence" in `spec/gate`, which breaks without any one of six rules.
