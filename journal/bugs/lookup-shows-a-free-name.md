# Go's plain lookup of a free name let a server guess the name and claim it first

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** Go's `Lookup` of a name that nobody has claimed sends the name's hash to a server, which can test guesses against it. By reading, so do `LookupAll`, `History`, HTTP with a nonce, DNS, `--proof`, `--allow-stale` and Python's `lookup_stale`.

**The cause.** Operators vouch for a name by its hash. Only `LookupPrivately`, `Available` and what is built on them first find out, from a branch of the tree, whether the name exists.

**The fix.** `Lookup`, `LookupAll` and `History` ask the tree first, as JavaScript and Python do. `Config.Reveal` turns that off. The commands, the gateways and the labs set it, since they choose for each name, and so does the client that `inproc` makes for tests.
`ark lookup --allow-stale` asks privately unless there is no fresh answer.

**The cost.** Without `Reveal`, a lookup takes two more round trips to its server and about 15 kB. A free name may wait for a checkpoint, and its `Proof` does not show freshness to others, for which there is `Prove`. A client that finds every server full says "unavailable", and not "overloaded".

**What still shows a name, because it cannot work otherwise.** `Prove`, `--proof` and a lookup with a nonce ask the operators to sign for that very hash. A stale lookup asks for a claim that no checkpoint may have yet. `LookupAsync` serves DNS, whose queries have crossed resolvers in the clear.

**The test.** `TestALookupShowsNoServerANameThatWasNeverClaimed`.
