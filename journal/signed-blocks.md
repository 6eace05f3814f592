# Signed blocks, and what a leader is blamed for

## The problem

A leader could give two operators unsigned false blocks while the liars cast no vote. Nothing was decided for a whole `Patience`, and there was no evidence. Four such leaders in a row stopped claims for 5 s.
In the other direction, leaders fell for what no successor could mend. With four operators down and a fifth on a lossy link, a tester, a model, saw five changes of view in 23 s.

## What was tried

| Option | Result |
|---|---|
| [One deadline of 400 ms](../experiments/admission/one-deadline.patch) in place of the race | Fewer rules, and a crash cost 0.53 s for 0.84. But on separate machines under attack it brought 25 changes of view in one run, where the race had none. Not taken |
| Prepare a block only with the leader's prepare | Taken. A false block is then the same as none, or else evidence |
| Ask for detours as soon as the leader is late, and pass on the undecided blocks first | Taken. Without the second half the peer has no use for later blocks, and waits for the change of view |
| Half the patience for a silent leader while a report waits | Taken. A successor that has been silent too is passed over at once |
| No blame while fewer than nine are heard | Taken, with a bound of eight times `Patience`, since messages may come in bursts for ever |
| Allow the leader what the operator's own disk takes | Taken. Without it at the start of a view, a rush beside a starved operator stalls |
| No blame for a report that has been shown, however late its decision | Not built. A leader can open its view twice at different heights, which shows every report, convicts nobody and decides nothing |

These are single runs on the simulated clock, with `wan.json` and 400 claims a second. Each cell is the claims' p99 in the worst second. The later runs also had [the client's new schedule](one-schedule.md).

| Case | Before, s | After, s |
|---|--:|--:|
| Four leaders play `halt:deceive` | 5.0 | 0.9, with no change of view |
| The leader and its successor are killed; p99 of the 10 s around that | 1.79 | 1.47 |
| Four leaders play `halt:stall` | 4.3 | the rules for it are unchanged |

In the simulator a dead pair costs under 1.5 s, and 1.86 s with the old wait.

## What went wrong on the way

- **The excuse hid a stalling leader in an idle registry.** Operators at rest pulse every 600 to 800 ms, which passed for a network on which nine cannot be heard. A leader that proposed nothing then stayed for up to 9.7 s. Now nobody rests while a report is held up.
- **The lag was first kept from view to view, and then reset with each.** Kept, one slow store served four stalling leaders. Reset, a starved operator helped to depose one honest leader after another, and claims stopped for over 5 s. Now the operator's own leave measures it afresh.
- **Several attacks in the simulator had lost their teeth**, since their false blocks were unsigned. Its liars now sign them.

## What is left

- Each stalling leader still has about 0.85 s, so four in a row cost over 4 s.
- [leader-with-one-darling](bugs/leader-with-one-darling.md) and [unrationed-liars](bugs/unrationed-liars.md) stay open. Their tests still fail.
- Liars who pulse can hide a stuttering ninth operator, and honest leaders then fall as before.
