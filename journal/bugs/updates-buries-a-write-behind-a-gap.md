# After a rescue, `ark updates` lost its own saved update if the version before it came from another home

**It is fixed.**

**Found by** a tester, a model. A model that read the code found the other cases.

**How it showed.** A rescue left out an `ark add` (version 2) and a dynamic update (version 3). The next update took version 2, and `ark renew` exited with 3 in both homes. Commands and EPP commands did the same. So did `ark submit`, `ark entrust`, and any command or row with `--from` or `--force`, even without a gap.

**The cause.** The commands, the EPP gateway and `ark updates` each had a guard of their own. Two read only the next version's certificate, and took an unreadable one for none. The commands' guard took `--from` for a wish to give the write up, although the manual tells every script to give that flag.

**The fix.** internal/owner checks each record just before it is stored or sent again, and the three guards are gone. If the home has a certificate of that version or a later one, it looks the name up. It refuses the record if the version is still free after a rescue, unless the kept write follows a record that a rival has replaced. An unreadable certificate refuses it too.

A write behind the versions of a lost home can never come back, and would stop its name for good. `ark renew --give-up NAME` moves such certificates aside, for commands and gateways alike.

**The cost.** A write [may list its name's certificates](guard-lists-every-certificate.md). Jobs of 10,000 claims took 6.6 to 7.0 s of processor time, and 6.5 to 6.8 before. After a rescue, a script with `--from` or `--force` also exits with 3 until `ark renew` has run. A home that has no certificate of a left-out version [can still take it](rescue-loses-unlisted.md).

**Since then** [one guard for lost writes](next-write-takes-a-lost-version.md) has replaced this one, and only `ark submit` puts a write back. The tests are those of internal/cli/own/lost_version_test.go, of which `TestNoWriteTakesTheVersionBeforeALostOne` has the gap. `TestNoUpdateTakesTheVersionOfALostWrite` in internal/gateway/updates and `TestNoCommandTakesTheVersionOfALostWrite` in internal/gateway/epp show that the gateways have that guard.
