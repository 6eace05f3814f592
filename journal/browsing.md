# Opening a site in a browser

**The problem.** A tester, a model, registered a name as a newspaper would, and found that no browser could open it safely. No public authority signs for `.ark`, and no browser reads TLSA records. With a private authority added, Chromium showed that authority's impostor in spite of a TLSA record. `ark dns` also set no AD bit, so OpenSSH and Postfix ignored the keys that it served.

## Why a local proxy

| Way | Why not |
|---|---|
| Certificates that carry a proof | No browser checks them, and a proof in a certificate is not fresh. |
| An ACME server under a shared root | That root can pose as any site, and every other root still can. |
| A gateway under an ordinary domain | It can be seized, which is what `.ark` is for preventing. |

The proxy sees plain text, but on the reader's own machine. It connects to the site in the middle of the browser's handshake, so both sides agree on one protocol, and it parses neither HTTP/2 nor WebSockets.

## Choices

- **The script is a `data:` URL.** In the tester's prototype, both browsers went direct when they could not fetch a script from the stopped proxy, and showed the impostor.
- **Profiles, and not policies.** A policy needs root, and covers other users. The cost is that a new profile is not set up.
- **No install beside another proxy.** A script cannot say "as before" for other hosts, so it would take a Tor user's traffic off Tor. A warning would not prevent that.
- **Private addresses are refused.** A pin does not make them safe: anybody can pin a key that is not theirs, and many devices share theirs. A registry wholly on loopback may lead to loopback, or `ark dev` could show no site without a flag.
- **An alias's own pins come first.** RFC 7671 prefers the target's. But a CNAME is not tied to a tenure, so whoever claimed a released target would overrule the owner. The cost is that a delegated zone must prove that an alias has no pin.
- **Lookups are private.** People type a name into a browser to see whether it is taken. Only the first visit to a name in each run pays for that.
- **DNSSEC rests on miekg/dns**, which the gateways use already, for signatures, digests and hashes. The chain and the denials are ours, in some 300 lines. libunbound needs cgo. goresolver says that it checks no denials. sdns is a whole server, whose newest release needs Go 1.27, and nsmithuk/resolver could not be fetched. Less is needed here than in a resolver: addresses need no proof, and no zone has to be proven unsigned.

Ten of the validator's checks were removed in turn, and the tests noticed nine. The tenth keeps a signer under the delegation. Without it the test's forger still fails, since no DS record stands above.
Denials are also held against Knot, for 100 hosts in zones with NSEC, NSEC3 and opt-out. Knot's own proof is accepted for each true denial without opt-out, and no three of a zone's links prove a false one. That found no fault.

## Speed

All on 6 cores of an AMD EPYC, beside other work that kept its 32 cores at a load of about 25.

curl fetched 1 GiB from nginx over loopback, directly and through the proxy in turn, five times for each protocol. Direct runs gave 815 to 1,153 MB/s. The figures are the proxy's share of the direct run before it.

| Relay | HTTP/1.1 | HTTP/2 |
|---|---|---|
| `io.Copy` between the two TLS connections | 0.52 to 0.66 | 0.46 to 0.67 |
| reading and writing 64 KiB at a time, **chosen** | 0.64 to 0.77 | 0.77 to 0.85 |
| 256 KiB at a time | 0.72 to 0.95 | 0.76 to 0.98 |

The aim was a half, which the plain copy missed once. 256 KiB would take up to 1 GiB for the proxy's 1,024 connections. What remains is one goroutine's decrypting, encrypting and two copies through the kernel.

A new connection was timed for 21 names, with `arklab up --wan wan.json` and four liars. The reader had no delay to its first server. A real one pays for fetching the name's branch on a first visit, as any private lookup does.

| In ms | Least | Median | Most |
|---|--:|--:|--:|
| curl, directly | 7 | 9 | 15 |
| through the proxy, a name's first visit | 133 | 156 | 176 |
| through the proxy, again | 131 | 149 | 207 |
| one lookup, by `dig` through `ark dns` | 144 | 176 | 220 |
| one lookup, by `ark lookup` | 163 | 196 | 390 |

An alias into another name, or a manager, takes a second lookup after the first. A delegated name takes a round trip to its servers, or more for an alias. Those were not timed.
