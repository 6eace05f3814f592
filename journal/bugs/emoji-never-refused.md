# A JavaScript claim of an emoji name never had an outcome

**Found by** a tester of the clients, on a registry with three mirrors.

**How it showed.** The claim ended after 22 s with an `UnknownError`, for which the page advises trying again. `ark claim` refuses the name at once.

**The cause.** A browser takes symbols in a host's name, and the operators do not. The client left that to them, and believes a refusal only from five seats' own mirrors.

**The fix.** The client refuses to claim a name with a symbol or punctuation, other than the eight signs that IDNA2008 allows. Those eight were also found by trying every code point on the operators' own check.

**The test.** js/test/symbols.test.js.

**The cost.** None was found. Lookups are as they were.

**What is left.** JavaScript lacks IDNA2008's tables. So with fewer than five mirrors, a name that breaks one of its rarer rules still ends as unknown, with the operators' reason. Taking fewer seats' word for a refusal would let liars call a saved claim refused.
