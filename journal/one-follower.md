# One follower of the roster

**The problem.** Eleven places in six packages built their own `GetRosters`, from three starting points: 0, the last handed roster, and the newest one. The starting point decides what a server can show up. One who asks only for what is newer than its own roster hears nothing from an honest server if it holds a forged branch of the same length. Nobody could see at a call which of the three was meant, and a review found that no package owned the question.

**The decision.** Package [follow](../internal/follow) makes every request, and a test of the layout refuses one that is made anywhere else in the product. The Verifier still judges every change, by the same rules.

| Who | Asks for | Before |
|---|---|---|
| A client, on each connection | the last two changes, and all the unproven ones if those differ | the same |
| A mirror, on each link and from each upstream | the same at first, and then all that this connection has not shown | all the unproven ones on every link of every shard. After that a link asked only for newer ones |
| An audit, and whoever meets a wrong key or visits a mirror | all the unproven ones | the same, or all since the first roster |
| A ping, and an operator that watches the roster's shard | newer ones | the same |

So a mirror's link gained a check. A forger that takes the mirror beyond the end of the true chain after the link is up is now found out when the operator has a change that it has not yet shown on that link. With a chain of five changes that the mirror already has, a new link fetches two (`TestASourceBeginsWithAComparison`). A first start still fetches the whole chain on every link, and so does any start while a rescue is among the unproven changes, since the hash links do not cover its restarts.

The copy that keeps a change from holding its whole message in memory moved from the client into the Verifier. Servers had lacked it. It is made only of a change that is about to be verified, so a long list of junk costs one copy at most.

**What was not done.**

- The review proposed one store too. A reader's directory is shared by processes that may be paused at any point, so it only ever adds files. A server's is locked, is kept twice, and must show when it has been lost. One format would need both sets of rules. The two policies for a failing disk now stand side by side in [store.go](../internal/follow/store.go), and the two formats stay.
- It also proposed an immutable chain, of which the Verifier would be a function. The Verifier already swaps such a chain in one step, and hundreds of callers hold a Verifier across a change of roster.
- An operator's watch could compare as a mirror does. It makes a new connection every five seconds, and after any rescue would fetch the whole chain each time.

**It did not shrink the code.** The review expected 300 lines fewer. The eleven places were mostly one line each, so the package is larger than what it replaced, chiefly by its comments.

**A mistake on the way.** A mirror's requests were first numbered from 2^63, to keep them apart from its questions. The codec refuses an integer above 2^53, so every link closed. The package's own tests passed messages without encoding them, and only the client's tests of whole registries noticed. They now encode each request.
