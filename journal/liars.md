# Liars

This is about the first two cores. [The liars of the third](third-liars.md) keep its frame, and little else.

The benchmark's figures mean something only if its liars really try to win, and only if lying does not make a liar so
slow that it amounts to a crashed operator.

## A wrapper, not a second implementation

A liar is an honest operator or mirror whose connections pass through `internal/lab/liar`. So the `ark` binary holds no
liar code, and a liar keeps up with the protocol for free. The price is that the honest code inside must be deceived too:
shown a header of its own that it did not sign, it would conclude that it had lost its memory. The wrapper removes the
gang's headers and the evidence against it from all that comes in, and lets the inner operator's own requests out
whatever its behaviours.

The liars collude without talking. Each holds all the gang's keys, signs the same rival claim (Ed25519 is deterministic),
and divides the honest into the same two audiences: along a partition, if their complaints betray one.

| | as voter and coordinator | to readers and owners | as a source of pages |
|---|---|---|---|
| equivocate | each audience is told what keeps it apart from the other; front-runs claims; completes proofs with the gang's keys and shows them 190 ms late to half; false grounds and drafts; slanders the other audience | each rival gets an endorsement of its own record; a certificate finished in secret goes to its client alone | |
| forge | records and certificates that give it the name; drafts with its own root | certificates that are short, repeat a seat, borrow a header or use the wrong key; false checkpoints; invented exceptions | its key written into a claim |
| withhold | 3 s each of silence to all, silence to half, and pulses only | the same | the same |
| replay | old batches, pulses, dossiers and submissions; old votes signed again | old statements, answers and receipts under new ids | old ranges |
| stale | conceals the peers' newest headers; announces an old checkpoint | an authentic old version, with the gang's statements for it; hides exceptions | an earlier page for a later |
| erase | votes nil on updates; claims names that exist | absence, by the empty checkpoint or a cut path; hides exceptions | a cut page |
| censor | drops a quarter of all names from its batches, and drafts that list one | drops those names, and makes its statement useless for just those | |
| late | 180 ms late, or 270 with a proposal | statements 180 ms, answers 450 ms | 4.5 s |
| slow | as late, but prompt with most batches, to [stay on the panel](changed-tests.md) | as late | as late |

A lie is counted as it leaves, once for each recipient. One that the same liar then withholds counts only as withheld.

## Cost

A batch is rewritten once for each audience, not for each peer. A liar goes for 20 names a second, makes 200 other
forgeries, and follows some 170 ordinary slots and as many contested ones. `BenchmarkSecond` puts what four behaviours add,
at 20,000 claims a second, at 71 to 73 ms a second on one core (Intel Xeon, model 207, shared). It repeats the same 400
names, so it leaves out most cache misses, and runs too fast to spend a second's budget of forgeries (some 25 ms more, by
calculation). We did not compare whole processes at that rate.

## Teeth

Five equivocators that bridge a partition made two certificates for 9 of 40 contested names in one run of
`TestFiveLiarsMakeTwoCertificates` (`cmd/arklab`), each held by a client, and the checker said so. What does it is not the
two-faced batches but finishing quorums: 4 honest votes and 5 keys are a proof. With 4 keys the same code makes none.

For a time that run had no partition, and the gang had to fork the log before the honest showed each other the rival blocks. It had five views to try in.
Once operators joined a majority of complaints, so did the honest code inside each liar, and all five views ended at once: two runs of two found nothing.
With those complaints muted the gang keeps its first view, and won the race in only 3 runs of 5. So the partition is back, and the liars keep the true blocks
from the second audience. The same assertions then held in 14 runs of 14, on a machine with a load of 80 to 200 on 32 cores.

On `smoke.json` with `wan.json`, four liars won 3 names in one run, and pushed 51 of 1,930 slots into round 1.

## What we got wrong

The first replayer passed on old pulses as the honest code had written them. They held the true headers that the gang
shows only to itself, so its censoring and erasing colleagues, who tell all the honest one story and should leave no
evidence, were convicted and thenceforth ignored. Only the equivocators are convicted now.

Not attacked here: changes of roster and the recovery barrier, beyond false checkpoints in clearances. The
[simulator](simulator-of-the-second-core.md) does those.
