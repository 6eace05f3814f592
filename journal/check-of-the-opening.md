# The check of the opening, and of the new ways to read

A language model that had written none of the code listed what the documents had come to promise since [the check of protocol 4](check-of-protocol-4.md), added judges for most of it, and ran [the wide check](../cmd/arkcheck/README.md).
The new promises are P77 to P90 of [the list](../docs/testing.md#the-numbered-promises). The plans `followers`, `opening` and `draws` judge P77 to P85.

## Choices

| Problem | What was chosen, and why |
|---|---|
| More readers would change the load of every old plan | They are behind `--followers`, so old and new runs of a plan can be compared |
| Connections are encrypted, so packets cannot show whether a name leaks | A tap with the operators' keys reads each message. An ordinary lookup follows each private one, and must be overheard |
| An answer by way of `$INCLUDE` rests on two names | It is recorded as an answer about the included one. The line names another every few seconds, so an old line shows as data that this name never had |
| The Go client keeps a claim until the opening, which would leave the operators untried | Sealed claims are also pushed straight at each seat. Each goes to one seat only, which also shows whose allowance has paid |
| Nothing shows a client which claims were in a draw | A loser who began 7 s before anybody saw the winner must have the higher rank. The documents allow a claim some 4 s to enter |

## A claim that has lost

The judge of plain `arkcheck` and of the benchmark's histories took any later version as a loser's answer, of any age and from any call. The documents promise more.
Only `Claim` may show a later version. That must be the newest, and must not be the owner and data that the claimant wants. A version 1 may have been replaced up to 30 s before, but only if it has none of the claimant's keys.
A history therefore says which writes were calls of `Claim`. The wide judge had lacked only the last condition.

## The new judges can fail

Each row is a mutation of the product, in a run of real processes with seed 551207. The first three shared one run of `calm`, and the next two one of `opening`.

| Mutation | Breaches |
|---|---|
| A private lookup does not wait for the horizon | P77: 56 of 521 |
| `Available` makes an ordinary lookup | P78: 10 of 30 |
| The feed drops the first record of a long reply | P79: 4 of 160 |
| The gate opens 25 s early | P82: 253 of 906 |
| The burst is 45, where the roster says 40 | P85: 10 of 12 |
| Claims are ranked under another lot | P84: 72 of 126 |

P80, P81 and P83 were tried against no mutation. The first two fail on falsified recordings.
