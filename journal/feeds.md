# Feeds and a brake, in place of windows

## The problem

At full size a seat's window sawed between 100 and 5,000 claims while links and cores were idle, so a backlog never drained. Its gauge timed receipts, which wait for a busy loop, a disk and a lane as well as for a link. With the seat's window simply ignored, `bad-leader` went from a median of 3.9 s to 2.2, and every traced claim had an outcome. But fixed lanes collapse in the simulator once one needed operator has half a link.

One controller had two jobs, and liars could move its signal for both. So it is now two.

| Job | Rule | What liars can do with it |
|---|---|---|
| Keep votes prompt on a link | A *feed* for each peer, with a window that the peer acknowledges, timed between the sockets | Slow their own feeds |
| Keep an overloaded operator's backlog short | A *brake* on the seat's own lane, while due claims are late and nobody has been held up by liars | Release it |
| Keep liars from taking what is given up | In a rush no lane gets more than 5/4 of the fifth busiest | Have a quarter more than the busiest honest seat |

A leader has no say in any of them, so lanes flow on through a change of view with no special rule.

## What failed

The figures are from the simulator's rushes, of one seed each, unless they say otherwise.

| Design | Result |
|---|---|
| A rate for each peer, steered by how late its pulses came | The news took 0.9 s. The queue on a halved link swung up to 0.7 s, and leaders fell |
| A road whose rate halves for each 0.7 s of lateness | 60,000 claims were due before it bit, and then it stayed shut for 12 s |
| The brake on the whole road, at every receiver | **At full size it was worse than no control.** Doubts and withheld bundles made the fold late, so the road was shut every other second. Honest lanes, which need every honest receipt, then got 200 claims a second, and liars' 1,200 |
| Dropping a bundle from a feed once nine had it | The laggard's requests waited for the same window, timed out, and fetched each bundle twice |
| Waiting 4 s for a bundle that might be in a feed | Longer than `ResumeAfter`, so a laggard leapt for ever. Liars could trigger it too |
| Sending first the bundles that are in doubt | The slow operator's fold starved, and it leapt again and again |
| No expiry of the window when a peer is silent | Three windows piled up on a paused peer's link |
| The cap on the busiest lanes at all times | After a pause, a seat that served three cities was held to 3,500 claims a second on a half empty road |
| Cutting a lane whose bundles must be fetched | Not built. A holder cannot tell four shunned operators from four liars who frame an honest lane |
| Sending nothing to a seat that gives no receipts | Not built. A liar would give receipts that mark nothing good. One that acknowledges nothing does get next to nothing |

## What it gains

- On a halved link the queue's median is 140 to 157 ms over three seeds, with 9,800 claims a second saved.
- `TestRushBesideASlowOperatorAndFlatterers` holds for world seeds 1 to 7. With windows it lost a leader in two of six. The rule for deposing leaders changed meanwhile too.
- Whole envelopes go out only when five operators ask. Before, liars drew 3.6 MB/s of bundles each from an honest seat at full size, where an honest peer got 1.7.
- In a rush, recaps, snapshots and old blocks come out of one ration for each peer. Four liars can draw 2.1 MB/s of those in all, after 16 MB each at the start. In the siege they drew 9.6. The new figure is from the limits, and was not measured at full size.
- A lane that misdeals loses its queued slips after 0.6 s. Before, they kept every block in doubt for as long as the queue lasted.

## What a tester found

A model that had not written the code found these three, which are fixed. The figures are from one seed of the simulator, or from the unit test.

| Fault | Before | After | The rule now |
|---|---|---|---|
| A late bundle was sent again, and the Got for the first timed the second. The peer seemed near, and its distance passed for a queue | The feed carried 6% of its lane on an idle link | Over 95% | A bundle that was sent again never lowers the distance |
| Beside a distant operator, one liar made itself the ninth of the quickest, gave its receipts later than it had, and acknowledged nothing | 7,200 claims a second of 20,000 | 20,000, with the next rule too | A peer that had not been sent a bundle is not among its quickest |
| Three liars marked nothing good, and the fourth posed as a slow link. Doubts that only distance had left then stopped the desks | 11% refused, and the slowest took 2.0 s | Under 0.5%, and 0.7 s | A doubt counts only once receipts are overdue, and only for a peer that has given none |

For the second, we first let the desk go on whenever nine peers had no bundle waiting. Laggards then caught up more slowly, and `TestRushInNarrowerLanesAfterAPause` failed.

An operator that restarted six times in a rush, and so drew on its ration each time, was level again 0.4 s after its last start. The simulator's ration is eight times too generous for bundles and shares, so that says little of full size.

## What it costs, and what is left

- Each peer is sent up to 33 small messages a second more.
- **An operator that is not needed is not waited for.** After five had paused, three stayed 1 to 4 s behind for 10 s or more, on links with a tenth to spare. They refuse clients who will not wait meanwhile.
- **Beside an operator that is short of cores, the registry still collapses at full size.** In one run of a late draft, two honest hosts withheld 2.4 and 3.1 cores, and the fold was 8 s late. While liars hinder somebody, the brake lets 3.2 s of claims pile up before it acts, and it then stayed shut for 10 s.
- A mob that spoils envelopes, with a liar who poses as a slow link, can stop a seat for 5 s, and then for an eighth of the time.
- Delay that swings for some other cause passes for a queue. With 100 to 400 ms on idle links, the simulator's feeds carried 6,700 claims a second.
- `TestRushBesideAStarvedOperatorAndLiarsWhoFillTheirLanes` fails with `-world 2`. A simulated operator's work there is by the block, so even a trickle keeps it busy.
- Copies, passed blocks and paths are outside the ration, since an honest operator that liars shun needs them without end, and no holder can tell it from a liar. A peer can draw `HelpBytes` of copies, and as much of the other two. The ledger's pages have a budget of their own.
- The rushes after a pause are near their limit of 2 s, as they were with windows. Drafts that differed in small ways took 1.5 to 2.7 s.
- [A route that grows longer passes for a queue](bugs/longer-route-passes-for-a-queue.md), for 40 s with each 100 ms.
- A mob can still make every lane's envelopes whole, by misdealing once at each seat.
