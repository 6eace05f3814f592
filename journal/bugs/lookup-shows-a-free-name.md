# A plain lookup of a free name lets a server guess the name and claim it first

**Found by** a model that read the documents.

**How it shows.** Go's `Lookup` of a name that nobody has claimed sends the name's hash to a server, which can test guesses against it. By reading, so do `LookupAll`, `History`, HTTP with a nonce, DNS, `--proof`, `--allow-stale` and Python's `lookup_stale`.

**The cause.** Operators vouch for a name by its hash. Only `LookupPrivately`, `Available` and what is built on them first find out, from a branch of the tree, whether the name exists.

**What was tried, and undone.** `Lookup`, `LookupAll` and `History` asked the tree first unless an option said not to, as JavaScript and Python do. A tester, a model, then ran an unchanged program on three cores. Of 10,000 lookups at once, 3,680 were refused, where all had been answered in 0.33 s. At 256 kbit/s, 20 of 20 were refused.
Sharing branches would help only in a small registry. In a large one each name has its own 15 kB, so those 10,000 need 150 MB within the promised five seconds, and those 20 need over nine seconds. No default can both hide a name and keep that promise.

**What is fixed.** `ark lookup --allow-stale` asks privately unless there is no fresh answer.

**No claim makes such a lookup,** by reading. `Claim`, `ark claim`, `ark bulk claim`, EPP's `create` and JavaScript's `claim` ask for a name's hash only once a version of it is decided, and `ark available`, EPP's `check` and the page ask the tree. Go's `Reclaim` and JavaScript's `reclaim` do, if they are told of a release that never was.

**The cure.** Go's calls [hide a free name by default](../hiding-by-default.md), and share the branches that they fetch. `Config.Reveal` switches that off. JavaScript's `reclaim` and Python's `lookup_stale` ask the tree first too. DNS, HTTP with a nonce and `--proof` have to name what they prove, which stays [a limit](../../docs/security.md#names-that-can-be-guessed).

**The test.** `TestALookupShowsNoServerANameThatWasNeverClaimed`.
