# With a key in an agent, a saved claim exits with 3 if the name changes before the command ends

**Found by** a model that read the documents.

**How it showed.** A claim was saved, and its owner edited the name from another machine before the command had its certificate. It exited with 3, and said that this claim or an identical one is saved. With a key in a file it exits with 0. A later run is a new request, and rightly reports the name as it is.

**The cause.** An agent signs alike each time, so the record could be a claim of long ago.

**What was tried.** [A patch](../../experiments/identical-requests) reads the name privately before such a claim is sent. If it is free, the record cannot be old, and the test passes. But the read waits for a checkpoint while others are claiming.
These runs had 13 operators, the delays of `wan.json` and a simulated clock. In each city a new client claimed a name, and a rival with a key in a file began half a second later.

| | Median time | Races won |
|---|---|---|
| Without the patch, with other claims or none | 646 ms | 13 of 13 |
| With it, in an idle registry | 644 ms | 13 of 13 |
| With it, beside five other claims a second | 820 ms | 10 of 13 |

A lost name is worse than an exit code whose message tells the truth. The read also shows a server some bits of the name's hash before the claim has a place.

**Why nothing cheaper is exact.** Once the claim has left, it can be saved and overtaken before any read reaches a server. Every answer is then the same as if all that had happened just before the command began.
Exit code 11 would let a script take a name that was released long ago for its own, and 7 would have it retry for ever.

**The cure.** A record has [the id of its request](../request-ids.md), so a claim knows its own from one of long ago without a read.

**The test.** `TestAnAgentsClaimThatIsOvertakenInItsFirstRunIsToldSaved` in internal/cli/own.
