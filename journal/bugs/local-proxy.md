# An undeclared proxy in front of `ark dns --upstream` on loopback made an open resolver

**It is fixed.** The gateway recurses only for the networks in `--clients`, and `--upstream` is refused without that flag. The test is `TestAnUndeclaredProxyMakesNoOpenResolver`.

**The cost.** A laptop's command needs `--clients 127.0.0.1`, and stops with a message that says so until it has it.

**What is left.** Whoever lists loopback and also runs a public proxy has opened the resolver by choice. Behind an undeclared proxy, answers about `.ark` still have no rate limit, since [the gateway cannot see the proxy](#why-a-proxy-cannot-be-recognised).

## Behind a proxy on its own machine, a mirror limited no HTTP caller

**Found by** the review of d98578b, in its part on the runbook.

**How it showed.** With a budget of 50 requests, 200 from 127.0.0.2 got 197 refusals, and 200 from 127.0.0.1 got none.

**The cause.** A mirror trusts its own address, for the sake of its API's client, and gave the HTTP server the same limits.

**The fix.** The HTTP server trusts only the networks that are configured.

**Tests.** The script `proxy` of `cmd/ark`.

**The cost.** Callers behind such a proxy share one budget, unless it is listed as trusted and does the limiting.

**Tried against it.** The other listeners were read for the same fault.

**A second reader** weighed taking the trust from the other two listeners. That would put all of a proxy's callers in one budget, which any of them could spend, and would limit the machine's own programs. [No server can tell apart callers whose addresses it does not see](../../docs/security.md#what-a-request-costs), so this is a limit.

**What is left.** The mirror's own port still trusts its machine, and a DNS gateway trusts loopback, since programs on that machine are their usual clients. The documents say that a proxy there must do the limiting.

## The DNS gateway

A gateway with `--upstream` trusted loopback at every listener, so a proxy on its machine made an open resolver with no limits. A warning in the manual was all that stood in the way.

Loopback is now a client only at a listener that is itself on loopback. A public listener is what a container's port forwarder reaches, and some of those connect from 127.0.0.1. A request over HTTPS with `Forwarded`, `Via`,
`X-Forwarded-For` or `X-Real-IP` is a stranger's, and `--proxied` declares any other proxy. `--clients 127.0.0.0/8` gives the trust back. The test is `TestAProxyOnLoopbackMakesNoOpenResolver`.

**Rejected.** Never trusting loopback would break the recipe for a laptop, which is safe as it is typed. Believing the address in a header would let any caller name a client's.

**What that left.** An undeclared proxy of UDP or TCP in front of a listener on loopback sends the same bytes as dnsmasq on a laptop.

### Why a proxy cannot be recognised

A laptop's gateway must recurse for glibc, and the recipes for Unbound and BIND must have no limit. A proxy such as nginx's `stream` passes on a stranger's glibc query byte for byte, from 127.0.0.1, in a packet that it has made itself, so with a full hop count.
The flags, the address and the bytes are the same, so any rule of those three treats the two alike. These go beyond the three, or give up a part:

| Option | Why not |
|---|---|
| Ask the system which process owns the sending socket, and whether it listens in public | Another user's sockets can be traced to a process only by root, and on each system differently. A network's own Unbound listens in public too, and is a documented client. |
| Limit loopback as one source | A limit that stops reflection, 20 a second, breaks a browser. One that a resolver can live with stops nothing, and any stranger could spend it for all. Recursion would still be open. |
| Demand a cookie or TCP of loopback | All callers share the proxy's address, so one cookie serves every forged source. glibc sends none. |
| Distrust a query that names a client's subnet (RFC 7871) | Proxies add none by default, and a network's own resolver may. |
