# An owner could aim the resolver at its own network

**Found by** the review of d98578b, in its part on crashes and exhaustion, as a lead.

**How it showed.** The DNS gateway's resolver took glue such as `192.168.1.1` for a server to ask.

**The cause.** Only loopback and link-local addresses were passed over.

**The fix.** Private addresses, and those of RFC 6598, are passed over too.

**Tests.** `TestAnOwnerCannotAimQueriesAtTheResolversOwnNetwork`.

**The cost.** A name that is delegated to a private address gets SERVFAIL from the gateway's resolver. Put a full resolver in front for that.

**Tried against it.** IPv4 addresses in IPv6 form, and servers without glue, take the same path.

**A second reader** got queries sent to `240.0.0.1`, `198.18.0.1`, `0.1.2.3`, `fec0::1` and a private address behind NAT64's prefix. Those are now passed over too.

**What is left.** A network that uses public addresses inside can still be sent queries, to port 53.
