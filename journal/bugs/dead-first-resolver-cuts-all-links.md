# A dead first resolver cut a machine off from the registry

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Other programs waited 5 s and used the second resolver. Every `ark` command blamed too few operators, and a restarted operator reached no peer.

**The cause.** The lookup and the connection shared 5 s, the lookup ended with its caller, and no address was remembered.

**The fix.** [Package hosts](../../internal/net/hosts/hosts.go) lets a lookup outlive its caller, and keeps the answer. A later lookup that takes over 250 ms, or fails, gives way to that answer. The time to connect begins after the lookup. A client makes a request again if it has found nobody while a first lookup was under way, and its refusal names the resolver. Python's deadline leaves the lookup out.

To ask the second resolver at once would have saved the 5 s, but would not help behind one slow resolver, and overrides the machine's settings.

**The cost.** Each command pays the 5 s once. A host name that hangs delays a process's first refusal until its lookup has failed.

**What is left.** JavaScript's `fetch` cannot look a name up apart. Its limit of 8 s for a request covers one dead resolver, by reading.

**The test.** `TestAClientOutwaitsASlowResolverAndNamesADeadOne` in client/internal/conn, and `TestASlowResolverCostsTimeOnce` in internal/net/hosts.
