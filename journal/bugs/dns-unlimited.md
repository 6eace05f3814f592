# A DNS gateway had no limit for a source that showed its address

**Who found it** is not recorded.

**How it showed.** By reading, and then in tests: over TCP or with a cookie, one address could take every worker, and all the lookups that the gateway is allowed. One query can need 8 lookups and 8 parses. And 4 KiB of data can stand for 300 KiB of records, of which the gateway remembered 8,192 sets.

**The cause.** The only limit was the one against forged addresses, and the memo counted names and not bytes.

**The fix.** Such a network has 250 times `--rate-limit`, and pays for further lookups, parsing and large replies. A source that has not shown its address gets at most 1 KiB parsed, and is then told to come back. The memo counts each KiB. TLS handshakes are limited as at a mirror.

**Tests.** Those of `internal/gateway/dns/costs_test.go`.

**The cost.** A /24 outside `--clients` gets 5,000 replies a second. A resolver without cookies needs TCP for the first query of a name with over 1 KiB of data.

**Tried against it.** Only a proven source is charged to that budget, so forged packets cannot spend a victim's.

**A second reader** drew 16,000 lookups with 2,000 queries from forged networks, where one real network could draw 500. All sources that have not shown their addresses now share one such budget, and beyond it are told to come back with a cookie or over TCP: `TestForgedAddressesShareOneBudget`. So by default a gateway answers at most 5,000 strangers' queries a second over UDP without a cookie.

**A later attack** went round the budget with answers that are [too large to send](uncharged-answers.md), and with [replies that it did not read](unread-dns-replies.md).

**What is left.** A forged flood sends real resolvers that have no cookies to TCP, and the gateway must still read each packet. The cache of proofs, which is off by default, is bounded by names, so it can take 400 MB.
