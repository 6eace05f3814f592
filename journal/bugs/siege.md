# The siege, on one machine

**The siege of one minute is now outlasted on one machine**, in [five runs of six](updates-refused-in-a-stall.md), though half of its claims are refused. So is that of three minutes, in four runs of four. Most runs on this page are older.
Neither has been run again on separate machines. At 0f1c99e each ran once more, on 32 cores. The long one passed, and **the short one failed**: 87 of the victims' 88 updates completed. That is [an open bug](updates-refused-in-a-stall.md), and a second attempt at the *waiting* below was undone too.

**Found by** the lab's own attack on separate machines, before the review of d98578b.

**How it showed.** On separate machines, under [siege.json](../../workloads/siege.json), claims took 18 to 27 s and some got no answer at all. On one machine it now runs by [one command](../../cmd/arklab/README.md#a-siege-on-one-machine), which exits non-zero if a demand fails:

    sudo arklab bench workloads/siege.json --wan wan.json --network packets --loss 0.1 \
        --scale 0.03 --lanes 0.03 --floods 0.03 --link 7.3 --start-at $(($(date +%s) + 15)) --outlast

## The runs before the cures

Each ran once, on 19 cores of a shared AMD EPYC machine, with no relays. None had a wrong answer or a theft, and none left a claim unresolved. The shares and times are of the attack, in all cities, the four that thieves delay included.

| Code | Attack | Link, MB/s | Victims' updates refused | Victims' lookups refused | Claims refused | Updates refused | p99 of claims, updates | Views, epochs | Other demands that failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| d98578b, with this lab | 60 s | 7.3 | **1** of 98 | **2,145** of 43,012 | 74% | 4.1% | 19.9 s, 12.3 s | 19, 3 | |
| 7b42ec7 | 60 s | 7.3 | **2** of 88 | **8** of 43,150 | 89% | 4.1% | 17.3 s, 10.1 s | 18, 7 | Afterwards claims took 1.8 s, against 1.1 before |
| 7b42ec7 | 180 s | 7.3 | **3** of 204 | **4** of 100,010 | 89% | 2.8% | 16.5 s, 10.3 s | 47, 16 | Afterwards lookups took 0.51 s, against 0.29 |

These led up to them. *Slowed* means a scratch build whose clocks ran two or three times too slowly, so that fewer cores would do. It is not kept. *Late* means that the load was, so the run proves nothing.

| Scale, link, attack | | Victims' updates, lookups that failed | Claims refused | Updates that failed | Views |
|---|---|--:|--:|--:|--:|
| 0.02, wide, 60 s | late; all the litter | 19 of 83, 620 | 85%, and 4 unresolved | 43% | 18 |
| 0.02, wide, 24 s | slowed; all the litter | 3 of 35, 0 | 69% | 11% | 1 |
| 0.1, 7.7, 24 s | slowed and late. It collapsed before the attack, and the log stood still for about a minute | 32 of 58, 27,493 | 84%, and the rest unresolved | 77% | 15 |
| 0.05, wide, 24 s | slowed and late | 0 of 63, 27 | 74% | 0.1% | 0 |
| 0.03, 5.6, 24 s | slowed | 8 of 39, 312 | 90% | 60% | 8 |
| 0.03, 7.3, 24 s | slowed; a first cure for lookups, since taken back | 0 of 46, 14 | 79% | 1.8% | 10 |
| 0.03, 7.3, 60 s | late; the same. The waits grew, and were not back afterwards | 1 of 97, 527 | 87%, and 1 unresolved | 7.1% | 16 |
| 0.03, 7.3, 24 s | slowed; with the fix below, as in the rest | 1 of 47, 0 | 74% | 2.4% | 7 |
| 0.03, 7.3, 24 s | slowed; without the moves `watch` and `ask` | 0 of 44, 1 | 56% | 0.3% | 2 |
| 0.03, wide, 60 s | late. Updates' p99 grew from 5.2 to 8.0 s | 0 of 97, 0 | 76% | 0.1% | 1 |

Three more were stopped early, one of them because a mob at full strength took all the cores.

**The link.** A link of 0.03 × 50 MB/s would not carry the votes: with no attack, the leader sent 4.6 MB/s and every other operator 1.7. Our first link, 5.6, was the leader's figure and a scaled share of what real links had to spare.
That forgot the repeats which `nag` draws, about 2.3 MB/s from each operator at any scale. With those we put what does not shrink at 6 MB/s, and scaled the other 44. We chose 7.3 after seeing 5.6 fail, and did not change it again.

**What the small siege is not.** The mob keeps its 64 addresses and their handshakes, and the servers' budgets and places stay at their full size. So `squat` fills nothing, while `watch` and `ask` draw far more than their share.
A seat has room for only nine updates, so chance alone can fill it. And the lanes are too small a part of the link to fill it, as they could a real one. So these runs do not say what separate machines would do.

## The causes

1. **Strangers filled one operator's uplink.** With four liars silent, every write waits for operator 12, at which the mob aims. It was offered twice as much to send as the others, and no more than they once `watch` and `ask` were left out.
   The budgets for strangers were fixed numbers, which let them draw 14 MB/s of proofs alone, whatever the rules say that a link must carry.
   Now all strangers together are sent at most `reply_bytes` a second, which by default is 1 MiB and twelve times a seat's lanes. Beyond that, sources take turns of 4 KiB, so one that draws little hardly waits. An operator takes on only as many lookups as draw about half of it.
   The padding that [keeps links warm](../links.md) follows the rules too. A narrow link could never open its windows as far as the default rules need, and the padding with which each connection tried again held the votes up for seconds.
2. **`churn` kept the epoch closing.** With wide links it ended an epoch every four or five seconds, and few updates are certified early while one closes. We have not measured its part in the refusals of claims. The runs are older than [the fix](endless-epochs.md) by which updates go on until the very end of an epoch.
   When an epoch ends, every seat has to bundle again all that it holds. So all were full at once, and refused updates that they had taken on. Such an update now waits for room.
3. **A censored name went to the honest too late. This is fixed,** as far as five seconds allow. In the thieves' cities the liars answer everything but the victims' names in under a second, and the way to any honest seat takes over two.
   A lookup went to [the panel](../../client/internal/read/appeal.go) after 2.5 s, so the answer came at about the time that it was given up. It now goes after a quarter of its time, if its server has gone on to answer other names. A slow registry answers none, and is spared as before.
   Also, an honest server's whole ask was forgotten when a liar was quicker with one name of it. That ask now stands while any of its names is waited for.
4. **A busy reader hung up on the honest answer. This is fixed.** Such a reader asks over further connections, called stripes, and closed all of a server's stripes when another server outran it. That threw away the very asks that the third cure had let stand.
   It was found by tracing the lookups that timed out. A stripe now stays open while a name that was asked on it is waited for. If that stripe is really dead, it is closed only when a later ask is outrun.
   Before this, victims' lookups failed in four runs of nine, and since then in none of six. Nobody else has tried to break this fix yet.

## After the cures

These came first, with drafts of the first two cures.

| Workload, with `--outlast` | Result |
|---|---|
| `siege.json` | Passed, in two runs of two. 0.3% of the updates and 50% of the claims were refused |
| `long-siege.json`, before an update waited for room | **Failed.** 65 of 5,400 updates were refused |
| `long-siege.json`, with a draft of that rule | No update was refused |

The rest ran on one AMD EPYC machine of 32 cores, whose host has other tenants. None had a wrong answer, a theft or an unresolved claim. *Traced* means with a scratch log of refusals and timeouts.
*Stripes* is ab62467 with the fourth cure. *Recaps* and *waiting* are the two attempts [below](#what-those-runs-left-open), which were not kept. The victims' counts are of the whole run, and the other figures of the attack.

| Code | Attack | Result | Victims' updates, lookups that failed | Claims refused | Updates refused | p99 of claims, updates | Views | Other demands that failed |
|---|--:|---|--:|--:|--:|--:|--:|---|
| 093e92c | 60 s | passed | 0, 0 | 51% | 2 of 1,800 | 13.5 s, 4.4 s | 2 | |
| 093e92c | 60 s | **failed** | 0, **1** | 51% | 0 | 13.4 s, 4.5 s | 2 | |
| 093e92c | 60 s | **failed** | **2**, 0 | 57% | 28 | 14.3 s, 9.4 s | 8 | Updates' p99 grew from 5.2 to 10.3 s |
| ded0d25 | 180 s | **failed** | 0, **9** | 65% | 1 of 5,400 | 13.3 s, 4.8 s | 18 | Afterwards lookups took 0.54 s, against 0.30 |
| 093e92c, traced | 180 s | **failed** | **1**, 0 | 67% | 19 | 14.4 s, 7.8 s | 26 | |
| 093e92c, traced | 180 s | **failed** | **2**, **1** | 69% | 10 | 14.3 s, 7.8 s | 26 | |
| c4b9bfc, traced; recaps | 180 s | passed | 0, 0 | 65% | 2 | 13.6 s, 5.4 s | 22 | |
| c4b9bfc, traced; recaps, waiting | 180 s | passed | 0, 0 | 60% | 0 | 13.9 s, 6.8 s | 21 | |
| c4b9bfc, traced; recaps, waiting | 180 s | **failed** | 0, **1** | 61% | 0 | 14.0 s, 6.8 s | 16 | Afterwards lookups took 0.54 s, against 0.28 |
| Stripes, waiting | 180 s | **failed** | 0, 0 | 65% | 0 | 14.5 s, 9.7 s | 25 | Updates' p99 grew from 5.3 to 10.8 s. Afterwards lookups took 0.50 s, against 0.29 |
| Stripes, waiting | 180 s | **failed** | 0, 0 | 67% | 0 | 13.5 s, 4.9 s | 25 | Afterwards lookups took 0.50 s, against 0.28, and updates 0.53, against 0.34 |
| Stripes, waiting | 60 s | passed | 0, 0 | 49% | 0 | 13.2 s, 5.8 s | 4 | |
| **Stripes** | 60 s | passed | 0, 0 | 54% | 1 of 1,800 | 14.3 s, 4.8 s | 4 | |
| **Stripes** | 60 s | passed | 0, 0 | 53% | 0 | 13.6 s, 4.3 s | 3 | |
| **Stripes** | 180 s | **failed** | **1**, 0 | 64% | 3 of 5,400 | 14.6 s, 6.0 s | 22 | |

The last three rows are the code that was kept. Its two passes do not show that the short siege always passes, since the fourth cure does nothing for the updates that failed in the third row.

**The tests** of the first cause are `TestStrangersCannotFillALinkThatSuitsTheRules`, which was expected to fail until then, `TestStrangersCannotFillTheLinkWithOutcomesEither`, `TestAMobsLookupsFollowTheConfiguredLimitAndLeaveRoomForAModestReader`,
`TestStrangersShareTheRepliesBySource`, `TestHangingUpWinsASourceNoMoreTurns` and `TestNarrowLanesAreNotKeptWarmForMoreThanTheirLinkCarries`. That of the second is `TestAnUpdateThatWasTakenOnWaitsForRoom`.
Those of the third are `TestACensoredNameIsReadThoughTheHonestAreSlowToReach` and `TestAnAskThatIsOutrunStandsForItsOtherNames`. Each fails without its half of the fix.
That of the fourth is `TestAStripeStaysOpenWhileOneOfItsNamesIsWaitedFor`.

**The cost.** A lookup that waits over 1.25 s for a write may now go to five operators, where it had to wait 2.5 s. That has not been measured in a crowd.
Beside a mob of 64 addresses, an honest stranger that wants much gets a sixty-fifth of `reply_bytes`. An operator's own mirrors and gateways avoid that if they are certified or trusted.

## What those runs left open

- **Updates are refused when many seats are out of room at once.** In the traced runs, every refusal of an update that was then given up was for want of room. Those seats mostly had repairs to make, which took half of a lane, and at this scale a seat has room for nine updates.
  `TestOwnersAreNotRefusedForTheRepairsThatLiarsCause` showed it. We tried *waiting*: every valid update keeps its place until there is room. No update was refused in five runs, but in one the waits doubled during the attack.
  It would also end the prompt refusal of updates in a true overload, which we have not measured.
- **Honest leaders are deposed, often several in a row**, and the honest operators' uplinks overflow. The recaps that `nag` draws are part of the overflow. We tried *recaps*: a peer is sent them no faster than a seat's lanes carry.
  That halved the packets that overflowed, but left 16 to 22 changes of view. It changes little under the default rules, and under narrow ones it would hold up an honest peer that needs a recap.
- **Lookups can stay slow after the attack.** Where we looked, the slowest cities were mostly the thieves'. A server that keeps being outrun was banned for up to five minutes, and thieves can have that done to honest ones.
  `TestAReaderReturnsToItsNearestServerTenSecondsAfterALongSiege` showed such a ban. We have not shown that it is the only cause.

**What is left besides.** Liars can still end epochs, which [slows claims](endless-epochs.md). And the default of `reply_bytes` follows the rules, not the link: under the default rules it is 55 MB/s, which is about all that the separate machines' links carried.
So by arithmetic a mob could still fill such a link, unless its operator lowers the setting. That has not been run. It is [a limit](../../docs/security.md#overload-and-floods): no default suits every link, and a lower one would refuse lookups that a wide link can carry.

## Two later cures

Each makes one of the two tests above pass, unchanged. With them `long-siege.json` passed twice, at 425f73b on 20 cores, and was run no more. Nothing was done about the leaders that are deposed: each run had 18 views.
In the attack, 52 and 53% of all claims were refused, and the p99 of the rest was 13.5 and 14.0 s. Each run also refused 2 of 5,400 updates, neither of them a victim's, and no lookup.

**Repairs give way to owners.** Those for which no client waits go first only within a quarter of the lane, and otherwise take what owners leave. The quarter is counted in time. A bundle of the small siege holds two updates, so any share of each bundle came to half.
Repairs for which a client waits, and all of them while an epoch is closing, have half as before. `TestRepairsGetThroughAFullLaneAndSoonerIfAClientWaits` holds both shares.
The cost is that, in a full lane, an update which liars have kept from the log takes up to twice as long to reach the ledger. Liars who also wait for their own repairs as clients can still take half of a lane.

**A ban grows only once.** A server that is outrun is passed over for 2 s, and for 8 s if that happens again within five minutes. One whose answer does not verify gets 32 s and 128 s.
A reader cannot tell a server that is slow on purpose from one whose way is being delayed, so no rule can keep the first out for long and take the second back within ten seconds.
The cost is that a censor which wins a race can delay a lookup again every 9 s or so, until another server is asked, where it came to once in five minutes. That has not been measured.
