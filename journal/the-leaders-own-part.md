# Blaming a leader for its own part

## The problems

Runs on separate machines showed three.

1. **Honest leaders fell for slow votes.** In one siege an honest operator lacked cores, and 21 views ended. The honest leaders among them nearly all fell as `undecided`: a report had waited 1.2 s, although it had been shown in time.
2. **Four liars in a row fell in turn**, at 0.87 s each.
3. **A dallying leader stayed** for a whole attack, with eight complaints against it.

## What was decided

| Rule | Why |
|---|---|
| Slow votes are no ground, short of 9.6 s | A leader that has shown an operator a block cannot keep it from the rest, since that operator passes it on. So the votes are not the leader's part. The doubling of the patience went with this, and so did its rules for feigned promptness |
| Two openings of one view end it | That was the one known way to show every report and decide nothing |
| A complaint comes with doubts of the idle successors | A run of them costs one change of view. Nothing has to be agreed for it, and the leader of a view is still the next seat |
| A new leader's time runs from the ninth leave | It is no longer blamed for a slow ninth operator, so its time could shrink. Leaves go to all, and are passed on to it |
| Probes time the leader against the ninth receipt | See below |
| An operator joins seven complaints | A leader needs three darlings, where one was enough |
| Commits of the last view still count | The blocks that were one hop from a decision no longer wait for the new leader |

**Why the ninth receipt.** The race's clock is the peers' word, which liars can give early or withhold. Its slack must allow for both, and for a lost packet. Over the round trips of `wan.json`, that lets a liar show an operator's own bundle 320 to 340 ms after the operator has nine receipts. An honest leader needs under 75 ms at all but two judges, if it is anywhere but Vancouver or Johannesburg beside Asian liars. With nobody silent, Sydney needs about 130, and is replaced.

## What it gains

These are single runs on the simulated clock, with `wan.json`, 300 to 400 claims a second, and liars in seats 0 to 3. Each cell is the claims' median, and the p99 of the worst second, in ms.

| Case | Before | After |
|---|--:|--:|
| Four play `halt:stall` | 836; **4,391** | 815; **1,720** |
| Four leaders are killed | 831; 1,778 | 836; 1,352 |
| `delay:dally` and `delay:shun`, each time at their worst against the rules | 1,106; 1,253 | 926; 1,122 |
| An honest leader beside four silent liars | 803; 922 | 803; 1,008 |

The lab's liars had not been at their worst. They voted for their own leader, which gave back most of what it took, so the third row read 934; 1,294. They now cast only the leader's prepare.

## What failed

- **A receipt within `Slack` of the ninth as the sign of help.** A liar would send its own just after the ninth, which costs it nothing. So help means being among the first nine, with a good bit for a claim that the liar cannot know.
- **A third of the slack for a leader that is an idler.** It worked, but a lying leader only has to give receipts, and the lab's already did.
- **The first build, on separate machines.** The lying leaders fell together, within 0.05 to 0.15 s of the first. But honest ones then fell every 6 to 30 s, beside a starved operator and receipts that were up to 3 s late. The logs showed three causes. A lost race stood until the credit was back, so five operators' hiccups added up over 20 s. Complaints of a successor for being idle counted with later ones, so two real complaints ended one view. And the queues on the links were not allowed for. Now a lost race stands for 1.2 s, doubts count apart, and late receipts add to the lag.
- **Joining at once after a pause.** An operator that woke read seven old complaints, and ended the view while five links were still full. It now waits until it has heard its peers for 1.2 s.
- **Probes alone against one darling.** The detour came so soon that the other eight were content too. So a block that a peer supplies counts as tardy.
- **Choosing a leader by its place.** Beside silent liars every quorum needs the farthest operator. The best seat then decides only 70 ms sooner than the worst, and 10 ms sooner than the next in line.
- **Shorter timers** were not tried. Reports, blocks and batches wait about 30 ms in all, and the loop that would send more of them is full.

## After a test by another model

The premise of the first rule [was false in four ways](bugs/stranded-operators.md), which are mended.

**Honest leaders still fell on full links.** Two fell 11 s apart in one run of `bad-leader` on separate machines, whose links carried 55 to 69 MB/s. Two things were changed.

- A block that a peer supplied counted as tardy. An operator that had once asked for detours could therefore go on finding the leader tardy, and two were being supplied in that run.
- The grace has two lags where it had one. A later run logged each probe under an honest leader, with lags of about 350 ms. At five far judges 1 to 5% of the time was tardy with one lag, and none with two. A complaint takes 12.5%. The price is that a dallying leader may take one lag more, which was 60 to 110 ms at the median of another run.

No run has yet had both changes, and none of those that logged probes had an honest leader under a moderate queue.

**The log's phase was 615 ms in that first run, against 502 in an earlier one.** The rules do not seem to be the cause. Receipts and certificates, which they do not touch, were slower by as much: 24% and 28%, against 23%. The links carried nearly twice as much, and blocks passed between honest operators were 0.2 MB/s of 60.

## What is left

- **Liars that help until their turn comes** are not passed over. Each then has `Settle` and a change of view. Only a secret order of leaders would stop that, and it needs a threshold coin. Any public order has a worst set of seats.
- **A liar can be as slow as an honest leader may be**: 125 ms late, and 250 ms for an eighth of the time. So the probes gain more at the median than at the p99.
- **[Three darlings](bugs/leader-with-three-darlings.md)** keep a leader in office.
- **[If every leader's blocks travel 125 ms slower than reports do](bugs/slow-blocks-depose-leaders.md)**, five leaders fall before the times double.
- **A view that is passed over counts as a fall.** By the rules, liars who make their honest successors look idle thus reach the doubled times sooner. No scenario plays that.
- **The lab's dallying leader does not use the lag**, which it would have to guess.
- **A grey ninth operator still stops claims** beside four that are down, since every quorum needs it. Only the changes of view are gone.
- **An unknown way to hold up a shown block** would now cost 9.6 s, where it cost 1.2.
