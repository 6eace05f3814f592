# Four kilobytes of zone data took 70 ms to parse

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** One address could take all of a mirror's processor with `/v1/advice`, and one error had 1.5 MB.

**The cause.** Records were encoded again for each of 5,000 comparisons, names were compared label by label in nested loops, and each error quoted a whole origin. Parsing was not charged.

**The fix.** Each record is encoded once, names are compared by suffix, and an error quotes 255 characters. Advice, RDAP and [DNS](dns-unlimited.md) charge for each byte that they parse.

**Tests.** `TestNoDataIsFarCostlierThanOrdinaryRecords` and `TestACostlyRequestTakesMoreOfItsSourcesBudget`.

The first of those was timed, with a bound of 15 times ordinary records, and failed twice on a busy machine. It counts statements, by Go's counters of coverage, and allocations and bytes. Allocations alone would miss both loops below.
Each shape has bounds of its own, mostly a fifth to a third above its counts, where the bound on time left 1.6 to 4.4 times. Each cure was taken out in turn:

| Times that of ordinary records | Time, with the cure and without | The timed test | Count, with the cure and without | Its bound |
|---|--:|---|--:|--:|
| Encoding each record once | 9.2 and 62 | fails | statements, 25.6 and 214 | 30 |
| Comparing names by suffix | 3.4 and 10.7 | passes | statements, 6.2 and 65 | 8 |
| Seeking a DNAME's delegation once | 3.4 and 8.9 | passes | statements, 6.2 and 11.4 | 8 |
| Quoting 255 characters | 3.9 and 49 | fails | bytes, 19.5 and 204 | 24 |

The count does not see a long search inside one call of the standard library, which would have to be compiled again for that. The test takes about 4 s, to build its counter.

**The cost.** A source can have advice on 4 KiB about a dozen times a second.

**Tried against it.** Fourteen shapes of data were timed. The worst is 65 HIP records of long names, at 5.8 ms, where 100 ordinary records take 0.3. The prices are set by that. The first cure charged only advice, and not RDAP.

**A second reader** found that the parsing which a forged DNS query causes was charged to nobody. It now comes from [one budget](dns-unlimited.md) for all such queries.

**What is left.** `ark zone` parses every name, so many such names make an export slower, by up to 6 ms each.
