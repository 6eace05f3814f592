# `ark set --raw --job` said "Saved" and left the mended text

**It is fixed.** A tester, a model, found it on real processes before the release that has `--job`.

**How it showed.**

    ark set shop 'www CNAME example.com' --job w          # Saved: version 2, with a final dot added
    ark set shop 'www CNAME example.com' --job w --raw    # Saved: version 2, which still has the dot

**The cause.** A request's id covers the text as it was given, since another release may mend it differently. It left out `--raw`, which decides whether the text is mended at all. So the second run found the first one's id. [The same fault in `ark pin`](job-takes-two-pins-for-one.md) had missed this flag.

**The fix.** `change.given` has `--raw` too, for a claim and for a set.

**The test.** The last two steps of `TestAJobTellsApartChangesWithTheSameArguments`.
