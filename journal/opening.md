# An opening: a bell, draws and allowances

## The problem

A registry took claims as soon as nine operators ran. One key took 20,000 names in 19 s. A race went to the first block, and within a block to a hash that the leader could grind. Liars who did not lead won 127 of 150 races.

## The decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does the fold know a bundle's kind and cost? | The key has a price, but only under a roster with an allowance. An operator gives no receipt to claims without one | A kind and a cost in every key would change the keys of stored bundles |
| What does a claim cost? | 1 for each full 1,000 of its envelope | Rounding a bundle up would charge 2 for a lone claim of 1,048 bytes, and a sponsor's bill would not add up |
| Where is the lot stated? | In the round of the winners' entry, as 36 bits. Every certificate of a claim then carries it, and no verifier had to change | In the checkpoint, a loser would wait half a second longer, need 2.5 kB more, and still have nothing that ties the winner to that lot. A leaf in each list would cost a path |
| When does the gate turn after a change of roster? | At the start of the new epoch | At the old one's last block, not every operator knows the next rules, so their states would differ |
| What if the agreed time jumps over all the draws? | A closed gate always opens into a window | Otherwise a stall at the bell would give the best names to the quickest |
| Does a seat stop bundling between two windows? | No. Those receipts are ignored, and the next epoch [inherits](cheap-epochs.md) the bundles | It would have been one more rule |
| How does a claimant know that it has been entered? | It does not, and so it hands its claim to five seats. They bundle it once | A proof of entry would be a new kind of certificate, of about the size of one more seat's outcome |

The lot first hashed only the keys. The lab's five liars, who must be able to make two certificates, then could not: their twin blocks differ only in their digests. The digest is now hashed too, which gives a leader nothing while one key is unknown.

A lot of 36 bits can be guessed once in 69 billion tries, and each try costs a claim.

The end of a window can open 400,000 envelopes in one block. They are opened on several cores, and drawn 512 to a turn. One forged favourite used to have all its rivals checked, which is 300 signatures for each name in a race, so each pass now checks eight times as many as the last.

## Against the lab's liars

These runs had 13 real operators and the load on six cores, with the delays of `wan.json` and windows of 12 checkpoints. On the simulated clock the same races had not ended after 20 minutes.

Each run had 1,620 races of 13 claimants, one from each city and one of them the liars' friend. Each liar dropped its clients' claims, withheld its receipts, and staked five claims of its own on every race, so the gang had 21 of 33 entries. The workloads are `checks/draws-liars-follow.json` and `checks/draws-liars-lead.json`.

| The liars | Races within a window | The gang won | Its share is worth | χ² of the cities' wins | Of the other races it won | Claims' p99 | Updates' p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| follow | 1,088 | 713 | 692 ± 16 | 21 | 305 of 532 | 13.5 s | 2.5 s |
| lead, and are deposed | 1,184 | 728 | 753 ± 17 | 7 | 263 of 436 | 16.2 s | 6.3 s |
| follow, after [a cure in the client](bugs/update-behind-a-draw.md) | 1,126 | 716 | 717 ± 16 | 12 | 299 of 494 | 13.1 s | 2.4 s |
| lead, after that cure | 1,222 | 729 | 778 ± 17 | 16 | 233 of 398 | 16.1 s | 6.1 s |
| follow, once windows [wait for an operator](bugs/liars-window.md) | 1,097 | 724 | 698 ± 16 | 16 | 230 of 523 | 13.0 s | 2.2 s |
| lead, likewise | 1,206 | 725 | 767 ± 17 | 15 | 197 of 414 | 15.5 s | 3.4 s |
| mark honest claims bad, and a fifth operator is paused for 14 s | 1,312 | 815 | 835 ± 17 | 13 | 163 of 308 | 31.3 s | 5.8 s |
| the same, with that rule taken out | 1,231 | **869** | 783 ± 17 | 15 | 269 of 389 | 27.4 s | 4.8 s |

The last two rows are `checks/draws-absence.json`. With the rule, its first window took 31 s. In a first run 456 claimants gave up at the lab's 30 s, so clients and the lab now wait out an extension. In the run above 36 ended as overloaded during the pause, which only the friend's kind of call does.

With 13 equal cities χ² is 12 on average, and over 21 in one run of twenty. The share counts the claims that the liars meant to enter. Those that became due were not counted, and may have been fewer. Nothing was stolen. With no rules of an opening, the friend of liars who led won 1,030 of the 1,620, where 125 would have been fair.

In `checks/draws-hoarders.json` four liars with 500 claims each filled their lanes for 30 s, and ended three epochs. The log certified 1,256 records in all, against their 2,000, and 1,368 in a later run. A quarter of what they send is spoilt.

`opening.json` has no liars. At a scale of 0.02, which is 400 claims a second, a window took about 9.7 s. Every claim had its outcome, the slowest in 11.7 s. The p99 of lookups was 346 ms before the rush and 416 ms in it, and that of updates 424 and 520 ms. After the rush they were 614 and 741 ms.
The cores were short even so, and 1.1% of the load was sent late. At 0.05 that was 30%, and updates took 4.6 s. So these runs do not show that the p99 is kept, and say nothing of 20,000 claims a second.

## Updates at the end of a window

On separate machines the p99 of updates rose from 0.37 to 0.95 s in `opening.json`. We first suspected the loop and the shares. But the loop's longest turn in `BenchmarkTheEndOfAWindow` was 4 ms, and shares have a connection of their own.

`checks/draws-outcomes.json` shows the same on one machine of 32 cores, with `--wan wan.json --network packets --loss 0.1`. It has 5,000 claims a second, from so few clients that the busiest is as busy as in `opening.json`.
There the desks answered updates with a p99 of 0.32 to 0.42 s, while their clients measured over 2 s. So the time went after the desk. Each claim is answered by five seats with some 2 kB, a window's outcomes all leave at once, and an update's waits behind them on the same connection.

| Outcomes are | Updates' p99 in three runs, against 0.33 to 0.37 s before the rush | Lookups', against 0.29 s | Updates' in one run on six cores, at 600 claims a second with `--lanes 0.1`, against 0.3 s |
|---|---|---|--:|
| whole | 2.39, 2.06, 1.70 | 1.15, 1.04, 0.77 | 0.71 |
| abridged for clients, as they were for relays | 1.64, 1.30, 1.18 | 0.99, 0.48, 0.53 | 0.58 |
| also sent at 12 times the lane's rate, if another seat has bundled the claim | 1.22, 1.34, 1.47 | 0.68, 0.57, 0.63 | 0.39 |

That pace is about 29 MB/s, and strangers may be down to 19 once the shares have filled the link. So it is 4 times the lane's rate. That guess did not explain the rest. These are the updates' p99 in single runs:

| | Abridged only | And paced at 4 times |
|---|--:|--:|
| as above | 1.75, with no limit on strangers at all | 1.79 |
| the same from 500 clients | 3.83 | 2.16 |
| without `--network packets`, which frees about five cores | 0.77 | 0.56 |

So the p99 is not kept on one machine, and the strangers' share is not why. Thirteen operators and all the clients meet a window's end on the same cores there, and the load sent up to 5,300 operations late. It has not been run again on separate machines.

A first draft put the tickets off, and not the finished outcomes. The checkpoint then overtook them, and they went out as proofs from the ledger, which are larger and state no lot.

A later trace found [the causes, and their cures](window-end.md).

## What gave

A [restart could forget the gate](bugs/gate-forgotten.md), and [claims could hold up a client's updates](bugs/update-behind-a-draw.md). Three more took new rules: [liars could have a window to themselves](bugs/liars-window.md), [misdealt envelopes held up a draw](bugs/misdealt-window.md), and [several seats could pay for one claim](bugs/lured-and-paid-again.md).

`checks/draws-faults.json` has restarts, a lost disk, a new key and three deaths in mid-window. All 21,060 claims had their outcomes, in each of two runs. But the first showed that [a change of roster stopped lookups](bugs/change-in-a-window.md) for 10 s, which was 4.8 s after the cure.

Two things were seen only by reading. A bundle pays when its first item is due, so liars can pay in one window for claims that fall in the next, and a window can hold more than 400,000. And an epoch ends only between windows, so an operator that has rebooted waits up to a window longer to answer readers.

The simulator's referee judges the bell, the windows and the allowances from the shares, the decided blocks and the true time. It found nothing in 600 seeds with such rules, and it catches a mutation of each. It missed the allowance's until the liars were taught to overspend, since honest desks never do. The model in `spec/gate` holds, and breaks without any one of its eight rules.
