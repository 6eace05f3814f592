# Four kilobytes of zone data took 70 ms to parse

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** One address could take all of a mirror's processor with `/v1/advice`, and one error had 1.5 MB.

**The cause.** Records were encoded again for each of 5,000 comparisons, names were compared label by label in nested loops, and each error quoted a whole origin. Parsing was not charged.

**The fix.** Each record is encoded once, names are compared by suffix, and an error quotes 255 characters. Advice, RDAP and [DNS](dns-unlimited.md) charge for each byte that they parse.

**Tests.** `TestNoDataIsFarCostlierThanOrdinaryRecords` and `TestACostlyRequestTakesMoreOfItsSourcesBudget`.

**The cost.** A source can have advice on 4 KiB about a dozen times a second.

**Tried against it.** Fourteen shapes of data were timed. The worst is 65 HIP records of long names, at 5.8 ms, where 100 ordinary records take 0.3. The prices are set by that. The first cure charged only advice, and not RDAP.

**A second reader** found that the parsing which a forged DNS query causes was charged to nobody. It now comes from [one budget](dns-unlimited.md) for all such queries.

**What is left.** `ark zone` parses every name, so many such names make an export slower, by up to 6 ms each.
