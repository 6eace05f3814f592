# Bearing with other DNS software, and shorter signatures

## EDNS options

`dig +ednsopt=19` got FORMERR with no OPT record, which tells a resolver that the server has no EDNS. The library parses each option that it knows, and wants two bytes in one that RFC 9660 leaves empty.

| Option | Why not, or why |
|---|---|
| Cut unused options out of the packet | A TSIG signature covers them, and the library verifies what it has read. |
| Change the options' codes | It must be undone for the signature, and any reversible mapping turns some unknown code into a parsed one. |
| Replace the library's constructor of OPT records | It is global, and the library asserts the type. |
| Swap the record's type with the reserved 65535 | Chosen. The library keeps the data as bytes, and the same swap undoes it. |

The primary and the server of updates had each their own handling of TSIG, and the primary's took any algorithm. They now share `internal/gateway/authority`.

## The resolver

It closed each socket after 2 s, so an upstream that took 2.6 s failed. A longer timeout alone would have kept it from ever reaching a zone's second server, if that had to be looked up.
So lookups of servers became turns like any other: the next starts after 400 ms, and nothing is given up before the query's 10 s, which is what glibc waits over its two tries.
The second datagram to a server has no EDNS unless signatures are wanted. Data is parsed only where names may be compressed or the resolver needs it, in place of a list of the types that the library had been seen to spoil.

## Signatures

A signature lasted up to 30 minutes plus the TTL, because one allowance of 20 minutes served for clocks that are ahead and behind. Only the expiry helps a replay. So the inception stays 20 minutes back, and the expiry is 2 to 4 minutes ahead, plus the TTL.

A period of two minutes signs five times as often. At 60 µs a signature ([dns.md](dns.md)), 100,000 busy sets of records take 5% of a core, by arithmetic. A period of one minute would double that, to save a minute.
All periods used to end together. Each name now has a phase, from a checksum of the name.

Unbound by default allows at least an hour past any expiry, so its recipe sets `val-sig-skew-min: 0`.
