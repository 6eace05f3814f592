# A spell of draws gave a sponsor its spent quota back, out of an idle sponsor's

**It is fixed.** A tester, a model, found it.

**How it showed.** A sponsor spent all its 3,000. After 15 seconds of draws it had 2,693 again, and one that had never claimed had lost about 2,560.

**The cause.** A seat's burst is capped during draws. The desk cut each account's debt down to its capped size for good, while the seat kept all its own.

**The fix.** The accounts are always kept against the roster's whole burst. The cap only makes them smaller while it lasts.

**The test.** `TestASpellOfDrawsLeavesEachQuotaAsItWas`, in internal/core/desk.
