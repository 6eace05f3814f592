# `ark zone` and its secondaries lack rare records that gateways serve, such as LOC

**It is open.**

**Found by** a model that read the documents.

**How it shows.** LOC, a NAPTR with an expression and an HTTPS record with `no-default-alpn` are saved and served, and are left out of the zone. [The manual](../../docs/dns.md#exporting-the-zone) lists what is exported.

**The cause.** A server refuses a whole zone for one record that it dislikes, even one that is written as bytes. So only records that are known to be safe are exported.

**No fix has been tried.** To export all would let any owner stop every secondary. To refuse the write would take away types that gateways serve, and operators do not parse data. Each further type needs a check that is as strict as those of BIND, Knot and NSD together.

**The test.** `TestWhatAGatewayServesIsExported` is expected to fail.
