# A semicolon cut a CAA record short without a warning

**Found by** a tester of the clients, on real processes.

**How it showed.** `ark add example '@ CAA 0 issue ca.example;validationmethods=dns-01'` was saved without a word, and served without its parameter. So the record allowed more than its owner meant.
SPF, URI, HINFO and HTTPS records lost their ends in the same way.

**The cause.** In zone text a semicolon outside quotes starts a comment. Only TXT records were looked at for that slip.

**The fix.** Every type that ends in free text gets the warning, on the command line and in the page. The data is read as before, since what is saved must keep its meaning.

**The test.** `TestASemicolonThatCutsAnyTextShortIsASlip` in internal/gateway/zone.

**The cost.** A true comment gets the warning too, if no space or quote comes before its semicolon.
