# The Go client hides a free name unless it is told not to

**The problem.** A server can guess a name from its hash, and claim it first. Go's `Lookup` [sent the hash of any name](bugs/lookup-shows-a-free-name.md).

| Option | Result |
|---|---|
| Ask the tree first, in each call by itself | Tried earlier, and undone: of 10,000 lookups at once, 3,680 were refused. |
| Make `Hide` or `Reveal` an argument of every call | Not built. No program that reads a name would compile any more. |
| **Ask the tree first, share the branches, and let `Config.Reveal` switch that off** | Chosen. A test makes 3,000 lookups at once among 600 names: all are answered, with under 100 requests for branches. |

Calls wait for a branch that is already being fetched, and a client remembers which names have been claimed. So a program that reads its own names pays once for each.
Sharing does not help many different names in a large registry, where each still costs about 15 kB. Such a program sets `Reveal`, as the gateways and the load generators do.
A proof for others that a name is free needs the operators to sign its hash, so `Prove` refuses that without the setting.

## Claims read nothing first

The same means were tried for [the claim of a released name](bugs/claim-shows-a-released-name.md), and taken out again. Every claim first fetched its branch. If the name had more than one version, all such names of the branch were looked up together, the histories of the released ones were asked for, and no version 1 was sent.

Releases are public, and a branch has few. With 40 released names among 4,000, a server that claimed each one that a request could be about made 35 claims, and the claimant won 0 of 12. So it protected nobody, and cost every claim two round trips and about 15 kB.
