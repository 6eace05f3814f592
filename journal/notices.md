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

## Choosing k and D

`heist.json` at 0.4 on separate machines (6 cores an operator, 8 sites, 0.1% loss, packets of 60 kB), one run each at 36389bf or soon after. Times are p99 during the attack, and the CPU is an honest operator's.

| Seats, D | Lone claim, ms | Cores | Stolen, of 50,000 | Stolen of 30,000 when the liars are the four nearest | The friend's races | Guessed races |
|---|--:|--:|--:|--:|--:|--:|
| 5; 1,300 | 1,425 | | 0 | 0 | 86% | 52% |
| **5; 1,000** | 1,253 | 1.68 | 0 | 0 | 84% | |
| 5; 700 | 1,090 | 1.68 | 0 | **320** | 81% | |
| 13; 600 | 1,065 | 1.91 | 0 | | 88% | 65% |
| 13; 0 | 1,196 | 2.13 | **30,265** | | 82% | 68% |
| The model, at 5; 1,300 | | | 0% | | 66% | 78% |

**The default is now 5 seats and 1,000 ms**, so a claimant waits 500. The workload's own liars are spread over the world, and against those 700 looks as safe. It is not: seated next to each other, they leave a client one honest seat, far away,
whose flag needs up to 275 ms. A lead of 300 covers that, and one of 210 does not. Beside a mob, 1,000 and 1,300 both lost none of 18,750.

Thirteen seats would save 200 ms more, and are no help with names that can be guessed. They cost these 80 long-lived clients' operators a seventh more CPU, and would cost each one-shot client 13 handshakes, which are [what limits a crowd](cost-of-a-crowd.md#the-full-crowd).

The price of 1,000 showed with an honest operator paused: 933, 352 and 272 stolen, against 321 and 48. That led to [a cause](theft-under-load.md#the-last-honest-seat) which neither setting had covered. A seat that is short of CPU has 90 ms less to flag a name in.
