# Claiming a released name, or looking it up, shows it to a server in time to claim it first

**It is fixed** for a claim, which now [links to no release](../claims-without-a-link.md). That page has what still shows such a name, and a lookup does. The rest of this one describes the code before.

**Found by** a model that read the code, while fixing [released-name-leaks](released-name-leaks.md).

**How it shows.** `Claim` seals version 1, which loses and is opened. It then looks the name up, reads its history, and only then seals the next version. By reading, `Reclaim` and `ark claim --from` also look the name up in the open, and so do `LookupPrivately`, `ark lookup`, a history, RDAP, the page, and `available` in JavaScript and Python.

**The cause.** A claim of a released name must link to the release, and must not repeat an earlier claim. Both are read by the name's hash. The HTTP API takes only names, so its callers cannot look up the neighbours that would hide theirs.

**What was tried.** `LookupPrivately` fetched the neighbours too, which made everyday reads [fail on slow links](released-name-leaks.md). With that lookup, `Reclaim` hid the name. It was not kept, since it is of little use alone, and the forged servers of `TestAReleaseThatRetiredKeysShowedDoesNotMakeAnOldClaimANewOne` serve no tree, so that test would show nothing.

**The claim's own attempt.** With [this patch](../../experiments/covered-claims/covered-claims.patch), `Claim` and `Reclaim` first fetch the name's branch. If the name may be released, they look it up among its edited neighbours, read the histories of all that are released, and seal no version 1. A plain `ark claim`, `ark bulk claim` and EPP's `create` all go through `Claim`. The marked test then passes.

But it protects nobody. Releases are public, and a branch has few. The patch's own test has a server claim each released name that it is asked about, among 4,000 names of which 40 are released. The claimant is 20 ms away, in simulation.

| | Names that the claimant won | The server's claims | `ark bulk claim` of 5,000 new names, on real processes and three cores |
|---|---|---|---|
| without the patch | 0 of 20 | 20 | 2.6 and 3.1 s |
| with it | 0 of 20, of which 8 were gone before their turn | 35 | 6.4 and 10.8 s |

So it was not kept then, nor carried over to `--from`, JavaScript and the page.

**Why reading less would not help.** A server that acts on the request for the branch alone won just the same. A claim must hold the digest of the release, so a claimant has to read that, and whatever it asks for narrows the choice. Only a claimant that reads all releases shows nothing. A whole fix needs a claim that links to no release, which is a new format of records and gives up the rule that an old claim cannot be played again.

A second attempt, with shared branches, [did no better](../hiding-by-default.md#claims-read-nothing-first).

**The test.** `TestAPlainClaimOfAReleasedNameSendsOneEnvelopeAndReadsNothing`.
