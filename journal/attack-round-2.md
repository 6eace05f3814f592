# A second round of attack

[The first](determined-liars.md) was against lanes and notices. This one was by someone who had written none of the code, and against what had changed between b3d01ec and c7b1b8c.
It found no second certificate, forgery or stale answer. It found five ways to break the timely promises or the bounds on memory, all now cured, and two weaknesses that stay.

## What won

The first two were timed in a throwaway model: nine `agree.Slot`s of one checkpoint, 80 ms apart, with a lying first coordinator, as 4 checkpoints in 13 have. One that is only silent cost 2.0 s there.

| Attack | Before | The cause, and its cure | After | Test |
|---|---|---|---|---|
| Liars show their passes to five of the honest | **96 s**, and round 22. A better schedule should never end | Nine passes ended a round at once. The five stayed a timeout ahead, and each honest coordinator learnt of its round from their passes, as they left it. Nine passes now end only an absent coordinator's round | 2.0 s | `TestNinePassesDoNotCutShortACoordinatorThatIsPresent` |
| They lock one operator on a draft, in private | **45 s** | It could only pass on the other draft, which looks like lateness, so four eager rounds lingered in full. It now moves on, with its proof | 5.9 s | `TestARoundDoesNotLingerForAVoteThatTheLockForbids` |
| A mob flags names that do not exist, at 8 bytes each | Of claims whose notices the seat had taken, **34%, 57% and 90% were never flagged**, with 64, 1,000 and 8,000 addresses against 1,000, 100 and 50 claims a second | One queue held all flags, and dropped them in silence. Those of claims that had the lead now wait apart | none | `TestAMobsFlagsDoNotCrowdOutThatOfAClaimWithTheLead` |
| Liars make 2,600 races, and have an operator persuade an honest peer in each | 11 of that peer's next 1,000 requests were answered | Persuading was paid from the peer's budget of replies. It has its own | all | `TestPersuadingAPeerDoesNotCostItItsReplies` |
| 2,000 connections each send the first 5 bytes of a large message, against a pool of 16 MiB | 424 and 434 MiB of heap | A reader borrowed its buffer before it waited for room | 21 MiB | `TestAReaderThatWaitsForRoomHoldsNoBuffer` |

The flags and the persuading were shown on one node, with no network. A lost flag gives a thief's notice the lead, but no theft was played out.

**The first cure has a price.** The round of a coordinator that is present and silent lasts seven graces and not five, so the model's silent liar now costs 2.5 s. `TestAPassIsTakenBackByAVote` relied on the old rule, and now has an absent coordinator.
We also weighed cutting short only every other round. By our reckoning that still loses every round whose coordinator waits before it proposes.

## What stays open

**A race costs a lane only its two claims.** The new move `exhaust:feud` is `glut` with every name a race. These are single runs of 15 s, on 20 shared CPUs with world-wide delays on loopback, beside the siege's load at `--scale 0.05`.
The liars' budgets are not scaled, so the operators were short of CPU. The first figure of each pair is from before the cures, on a busier machine.

| | Lone claims refused | Their p99 | Won races' p99 | Updates' p99 | MB/s between operators | Largest operator |
|---|--:|--:|--:|--:|--:|--:|
| `glut` | 4%, 2% | 5.9 s, 5.7 s | 25 s, 25 s | 3.0 s, 2.6 s | 61, 60 | 1,585 and 1,758 MiB |
| `feud` | **30%, 26%** | 7.5 s, 7.6 s | 20 s, 20 s | 4.0 s, 2.9 s | 131, 133 | 1,336 and 1,372 MiB |

A lane could be charged for the rounds that its slots take, but liars can drag an honest lane's races too. We did not find out why honest races take 20 s and more under both moves. An operator with many overdue slots
concedes only at a slot's fourth repair, which would fit.

**A late seat's pledge has little to spare.** It left up to 840 ms after the reveal, on one node whose peers answered nothing. A thief is ripe after 1,000 ms at an operator that is not late itself, which leaves 160 ms for the
seat's detour, where a flag has 300. With a notice of 1,300 ms it left 380. No theft was shown. Pledging sooner would add to an overload, so that needs measuring first.

## What failed

- `heist.json`, cut to 20 s of attack, as above and after the cures: none of 5,000 lone claims was stolen, and the friend won 78% of the races.
- Keeping some operators lingering while the others move on lost no more than one honest round in the model.
- By reading only: a lull that hides an entry or a clash, since a second entry of any operator rouses the slot; a wrong quorum from the `assembly`, whose key keeps its sources alive; a proof that changes before it is stored;
  crowding a `hashed` table, whose seed is secret; and drawing more than the budget allows by asking for the last draft.
- Not attacked: changes of roster, beyond their need for checkpoints, and the mirrors.
