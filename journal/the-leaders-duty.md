# The leader's duty

## The problem

Two attacks deposed honest leaders at will: [an old birth](bugs/one-liar-deposes-every-leader.md) and [large rivals](bugs/large-rival-reports-depose-a-leader.md). In both, a follower held the leader to a report that the leader could not take, or not as soon. The follower went by what it had heard itself, and a liar decides that for each operator apart.

So the question was which facts the leader and its followers share. There are two: the blocks of the view, and the lives that the log has accepted.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Refund the rate when a smaller rival appears, or owe nothing for a convicted seat | It cures one attack. A leader can be left behind a full rate with no rival at all, as the simulator then showed |
| Drop a heard birth when its life leaves the window | The leader's window moves a little before the follower's, so each request would still cost the leader some credit |
| Owe a report only `Slack` after the one before it was shown | A lying leader could show one report in each `Slack`, and fall ever further behind |
| Let the leader take reports at twice the rate, always | That doubles what liars can put into the log |
| **Count the rate by the reports in the view's blocks, and give the leader a margin** | Chosen |

## The rule

[duty.go](../internal/core/order/duty.go) has it. `dueAt` says from when a seat's next report must be taken. The leader proposes by it, and a follower owes nothing sooner. `spendTurn` moves that time on by each report that a block really has.

The leader counts a report from when it takes it, and may run `Patience` ahead of the rate. A follower counts it from when it was owed, and expects only `FetchAfter`. So the leader's next turn is never later than the follower's, as long as no report was over 900 ms late. The same kind of margin holds for lives: the leader takes one life more than is owed.

A first design gave both sides the same allowance. Working through it showed that one late report would then keep the leader late for as long as a liar kept the rate full. 344c211f had that fault too.

## What the simulator showed

Each case has 13 operators, four liars who join every complaint, and a claim every 100 ms. Each ran once, in world 1.

| The liars | Before | After |
|---|---|---|
| show a birth of two lives back | the leader falls | it stays, with no complaint |
| show the leader larger rivals | falls | stays |
| keep it one relay behind | falls | stays |
| beat each relay to a leader that is 60 ms away | falls | stays |
| keep their receipts out of its rivals | falls | stays |
| pick such moves at random for 20 s, with delays of about 10, 30 and 50 ms | stays; falls; falls | stays in all |

The fourth attack failed at first, with equal distances. Peers' word that they have heard a report takes as long as the leader's block does, so it needs followers that are near each other.

## What is left

The probes are not under this rule. They time the leader by a follower's ninth receipt, which liars can make early by sending the leader theirs 100 ms later than everybody else, too soon for any relay. By reading, that can make a leader tardy if the last honest receipt is over 125 ms behind the fifth. It was not tried. A race without probes would not have that lever.
