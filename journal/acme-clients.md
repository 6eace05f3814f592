# What an ACME client needs

An ACME client proves that it holds a name by adding TXT records, often several at once, and then asks the zone's name servers whether they have arrived.
An independent review found that both steps failed here.

## The default name server

The gateway's apex said `NS localhost.`. We ran lego against Pebble and `ark dev`, with the gateway on 127.0.0.53:53 as the machine's only resolver. lego gave up
with "lookup localhost. on 127.0.0.53:53: server misbehaving". Had the name resolved, it would still have led to the wrong address.

- **The machine's host name** need not be in any DNS, and need not lead to the address that the gateway listens on.
- **`ark.` itself, with an address at the apex**, needs no new name. But some stub resolvers never send a name of one label to the DNS. We did not try it.
- **A name under `.ark` that nobody can claim** is answered by the gateway itself, so it works wherever `.ark` does. `_gateway.ark` is not a host name, which an NS record
  should have. `ns--gateway.ark` is one, and `--` in third place keeps it out of the registry.

We chose the last, and lego then got its certificate. An NS record cannot name a port, so this still needs the gateway on port 53.

## Several writers

Commands that share a home share the file of a pending record, so they must exclude each other. They used to fail on that lock, and now wait for it. A lock does nothing for commands
on different machines. So `add` and `remove`, which mean the same whatever else has changed, are made again when the registry certifies a rival's record for their version. That is
safe, since the certificate proves that their own record can never be saved. `set`, `edit` and `revert` would undo the rival's change unseen, and still fail.

These are single runs of 80 `ark add` commands started at once for one name, with `ark dev` and the commands sharing four cores, over loopback. In each, all 80 succeeded, and the name ended at
version 81 with 80 records.

| Homes | Operators | Time for all | Changes made again | Most by one command |
|---|---|---|---|---|
| 1 | 13 | 3.9 s | 0 | 0 |
| 8 | 13 | 5.2 s | 369 | 26 |
| 80 | 13 | 8.4 s | 2,611 | 70 |
| 8 | 4 killed meanwhile | 4.6 s | 409 | 26 |
| 80 | 9 | 9.2 s | 2,922 | 76 |

The work grows with the square of the number of homes, since each round has one winner. A command gives up after losing 100 times, which is as many records as a name can hold.
