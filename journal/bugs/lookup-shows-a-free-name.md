# A plain lookup of a free name lets a server guess the name and claim it first

**It is open.**

**Found by** a model that read the documents.

**How it shows.** Go's `Lookup` of a name that nobody has claimed sends the name's hash to a server, which can test guesses against it. By reading, so do `LookupAll`, `History`, HTTP with a nonce, DNS, `--proof`, `--allow-stale` and Python's `lookup_stale`.

**The cause.** Operators vouch for a name by its hash. Only `LookupPrivately`, `Available` and what is built on them first find out, from a branch of the tree, whether the name exists.

**What might fix it.** Ask privately first, unless the caller says that the name has been claimed, as the JavaScript client does. That takes about 15 kB for a name, and a free one may wait for a checkpoint, which is too dear for DNS. It has not been tried.

**The test.** `TestALookupShowsNoServerANameThatWasNeverClaimed`, for `Lookup` alone.
