# The Go client hides a free name unless it is told not to

**The problem.** A server can guess a name from its hash, and claim it first. Go's `Lookup` [sent the hash of any name](bugs/lookup-shows-a-free-name.md), and a claim of a released name [showed it three times](bugs/claim-shows-a-released-name.md) before the right version was sealed.

## Lookups

| Option | Result |
|---|---|
| Ask the tree first, in each call by itself | Tried earlier, and undone: of 10,000 lookups at once, 3,680 were refused. |
| Make `Hide` or `Reveal` an argument of every call | Not built. No program that reads a name would compile any more. |
| **Ask the tree first, share the branches, and let `Config.Reveal` switch that off** | Chosen. A test makes 3,000 lookups at once among 600 names: all are answered, with under 100 requests for branches. |

Calls wait for a branch that is already being fetched, and a client remembers which names have been claimed. So a program that reads its own names pays once for each.
Sharing does not help many different names in a large registry, where each still costs about 15 kB. Such a program sets `RevealLookups`, as the gateways and the load generators do.
A proof for others that a name is free needs the operators to sign its hash, so `Prove` refuses that without the setting.

## Claims

A claim first fetches its branch, from any recent checkpoint. It does not wait for the next one, which [lost three races of 13](bugs/saved-claim-called-lost-on-retry.md) when it was tried.
If the name has more than one version, all such names of the branch are looked up together, and the histories of all that are released are asked for. Then the next version is sealed, with no version 1 before it.
During draws none of this is done, since whoever guesses a name can only tie, and a crowd of claimants should not have to read first.

**What it costs** is two round trips and about 15 kB for a claim. `ark bulk claim` of 5,000 new names on `ark dev` took 18.2, 13.1 and 21.8 s without it, and 15.2, 24.0 and 20.9 s with it, run alternately. The machine was so busy that this shows nothing either way.

**What it does not do.** Releases are public, and a branch has few. A server that claims *every* released name which a request could be about still wins: with 40 released names among 4,000, the claimant won 0 of 12, and the server made 35 claims.
So the server no longer learns which released name is wanted, but it learns a short list, and has to pay for all of it. Only draws, or a mirror of the claimant's own, remove that.
A claim that links to no release would spare the claimant from reading at all. It needs the fold to know the checkpoint of each release, and was not built.
