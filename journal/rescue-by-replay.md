# A rescue replays proofs

**The problem.** A survey was a list of records on one operator's word, so four liars could tie with four survivors. Seven ranks, [frozen slots](frozen-slots.md), stakes and restoring all existed to handle that tie. A model that sorted the journal's bugs counted 41 harmful ones there, of 179 since 691265f4.
Liars could also add claims of free names, and block one by keeping a stake.

Every honest endorsement has grounds that four liars cannot make: nine commits and five shares, or nine reports. Operators had them in memory, and did not store them.

## Options

| Question | Options | Why |
|---|---|---|
| What proves a winner | the certificate; five endorsements; **the log** | An operator has neither of the first two when it signs, and a write is saved as soon as nine have signed. |
| Who folds | a second, simpler fold; **the operators' own** | A trial had 173 lines of its own, which every new rule of the fold would have had to be taught. `fold.Replay` feeds the real one. |
| Whose proofs | each survey by itself; **all of them, pooled** | Each part has a hash or nine signatures. Pooling folds once, and joins two damaged logs. |
| What a frame adds | all of each proof; **only what no frame has** | The trial stored every block and bundle twice. The signer now knows which frame has each, and keeps that one. |
| An envelope's shares | the five that opened it, with their seats; **those of the first five seats** | They are known once it is open, and fit any form of it. That is 81 bytes. Only a misdealt one needs paths. |
| Logs without proofs | refuse them; **take their word below revision 3** | An upgraded operator must lose nothing that its old log shows. No older release can take part under revision 3, so liars gain nothing there. |
| Two words, or two logs, that conflict | the likelier; freeze; **refuse** | The parties see whose surveys differ, and an owner's certificate settles it. `--despite-rivals` gives up both. |
| Slots that older rescues froze | thaw them at the amendment; **keep them frozen** | Thawing loses the write of an owner who has not renewed. The message that hands a certificate to a halted operator also thaws a slot at a running one. |
| How certificates reach a halted operator | a server of its own; **`ark rescue halt` listens for a while** | It adds no step, and what comes in is in the signed survey, so all parties make the same plan. |

## What checks it

The simulator's referee now and then pretends that all disks but one are lost. That one must prove every winner and early update that its operator has endorsed, and a liar's spoilt copy of its survey must change nothing.
In [spec/names](../spec/names/rescue.go), each honest signer of a certified record is tried as the only survivor, in seven worlds of up to 2.6 million states.

These drills had 13 real processes on one busy machine, a sponsor's bulk claims, and then 13 kills and 8 lost disks. They say nothing of time.

| Before the rescue | Saved | Carried over beyond the checkpoint | Missing | Billed |
|---|--:|---|--:|--:|
| 95d457b7 wrote the logs | 2,746 | 129, on the survivors' word | 0 | 2,746 |
| a seat of the sponsor's was killed, and another lost its disk | 6,772 | 931, proven | 0 | 6,772 |
| the same during draws | 15,158 | 1,223, proven | 0 | 15,158 |

## What we got wrong

- Reports were first told apart by their batches' roots. Two seats that report the same in the same millisecond have the same root, so a proof lacked its ninth report. The referee found that in 11 of 149 seeds.
- The version before an early update was first noted only when the update got its mark. An operator that is shown certificates can get that version later, which one seed in 300 showed. A survey now has every update that its operator has marked.
- The ledger can be ahead of every state that is left, as when a mirror has a checkpoint that the survivor had yet to sign. The replay then applies the blocks up to that checkpoint without drawing them. That first left their claims out of the bills, so it now [recounts them](certified-bills.md#a-ledger-that-is-ahead-of-every-state).
- An operator may endorse an update whose certificate a peer has shown it, without having the versions before. It must, or a name could not be updated while the log stands still. So its disk proves that update only together with another that has those versions.

## What it costs

In one operator's log, proofs were 7.0% of the bytes for 4,000 claims, and 5.6% for 4,400 updates. The claims' share is nearly all the 81 bytes of each envelope.

**It did not make the operators' code shorter.** Package rescue has grown from 1,697 lines to 1,895, and storing and replaying proofs takes 423 more. What went is the guessing: ranks, freezing and stakes, and the clients' guards and restoring.
What came besides the replay is the word of older logs, the collecting of certificates, and the draft of a change. The first can go, with the reading of frozen slots, once no registry below revision 3 or with such a slot has to be upgraded.

An operator may have endorsed a record without being in its certificate, or have only marked it good. That used to freeze the slot or carry the record over. It now counts only with its proof, so a rival by the same owner can win if all nine signers are gone.
If the checkpoint that is kept was forged with a retired key, the plan lists a slot in which it differs only if some source has the true record's certificate.
