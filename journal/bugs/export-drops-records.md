# `ark zone` and its secondaries lacked rare records that gateways served, such as LOC

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** LOC, a NAPTR with an expression and an HTTPS record with `no-default-alpn` were saved and served, and were left out of the zone.

**The cause.** A server refuses a whole zone for one record that it dislikes, even one that is written as bytes. So only 21 types were exported, and no write was checked against that list.

**The fix.** The bytes of the other registered types are checked against their layouts (zone/layouts.go), and are exported. So are plain NAPTR expressions, the other SVCB parameters, and unassigned numbers from 512 to 32767. The commands, imports, EPP and dynamic updates refuse a new record that is still not exported.

**The cost.** A few lawful records now need `--raw`: an empty APL or NULL, a CAA tag of over 15 characters, a type that was assigned after this release. Operators parse no data, so `--raw`, the page and the libraries can still save a record that only gateways serve. Each further type is also one more whose rules a later release of a server could tighten.

**The tests.** `TestWhatAGatewayServesIsExported` and `TestAWriteIsRefusedIfItWouldNotBeExported`. `TestServersLoadWhateverOwnersWrite` gained 30,000 mangled records of these types. `TestRandomRecordsAndIncludesStopNoSecondary` sends random records and includes by transfers to BIND 9.18, Knot 3.2 and NSD 4.6, and to a BIND and a Knot that sign.
