# Notices: asking must not give a name away

## The problem

A claim now goes to five seats, and four of them may lie. They can keep it from the others and send a rival. So a claimant first gives a *notice*, a hash of its claim, and a claim is valid only once its notice is
old enough. That wait is added to every claim that was not prepared, so it is most of the number that matters most.

## Options

| | The claimant waits | Landrush p99: phases 1, 2, 3 (ms) | |
|---|--:|---|---|
| Every claim waits D = 1,300 ms (40ebd46) | 1,300 | 2,458, 1,868, 2,408 | D must cover the longest that liars can keep the *record* from an honest operator |
| **A lead on the name** (254808e) | 650 | 1,573, 1,172, 1,647 | Chosen |
| The same, two later runs (f9cc9f5) | 650 | 1,597, 1,245, 1,688; 1,614, 1,335, 1,925 | |
| Every backup bundles at once | | not built | Five copies of every record: about 15 kB a write, by calculation |
| The client writes to all 13 | | not measured | 13 handshakes for a client that makes one claim. `arklab bench --seats 13 --notice D` runs it |

The machines are those of [lanes](lanes.md#where-it-stands), with the stock liars; one run each.

**The idea.** What must outrun the thief is not the record, but the news that its name is out. That is 8 bytes, so every seat that is shown a claim can *flag* the name to all at once. A claim whose notice reached an
operator 390 ms (0.3 D) before the name did cannot have been made on seeing another, and is valid after 650 (0.5 D). Any other is *junior*, and waits the whole of D. The 390 ms cover a flag's detour through the farthest
honest seat and one lost packet; the other 260 let rivals who start together on different continents all have the lead. A false flag needs the name, and only brings the old wait back.

## Three wrong guesses

1. **That a claim with the lead could be valid at once.** Whoever revealed at 390 ms and not 650 then won 96% of three-way races, with no liar's help. Operators now enforce the 650.
2. **That a rival may become valid by time alone.** The liars need only make one honest operator later than D. The claim then has eight votes and no proof, the rival ripens, and a lying coordinator proposes it. On a machine
   short of CPU the gang took 18,781 of 22,500 names that way (28ad972). Now an operator that has voted lets a junior claim in only when the honest are provably divided, or the slot has failed two repairs.
3. **That the word of five is enough to let it in.** Five is four liars and one honest operator whose flag came late. That cost 46 of 125,000 names. Now it neither shortens a junior claim's wait, nor for 8 s
   overrides an earlier claim that five have voted for.

After those, `steal` took **0 of 125,000** lone claims, with 0.1% loss (1a791e2; one run of 25 s, and a mob of four addresses). With 64 addresses on one machine, where 18,781 had been lost, it later took 0 of 27,500 (4fececd).

## What it does not do

- The gang's friend won **82%** of three-way races in that run. The model gave 66% for a single wait. We have not found out how much of the difference the lead is to blame for.
- By itself it does not protect a claim beside a mob, or while an honest operator is down: 85 of 89 were stolen. [Theft under load](theft-under-load.md) has what was added for that.
- A name that can be guessed can be noticed in advance, and [then the gang wins most races](determined-liars.md#names-that-can-be-guessed).
- A claim after a release is not version 1, and has no notice.
