# An owner who handed a rescue a saved lookup could lose the use of its name

**It is fixed.** A tester, a model, found it.

**How it showed.** No survey had versions 2 or 3, and the owner had only a saved lookup of 3. The plan froze both, and named only 3. No certificate of 2 existed, and `ark renew` refused the lookup.

**The causes.** A missing version is frozen, since it may have been a sale, and only a certificate could thaw it. And `ark renew` took no lookup, though the plan does.

**The fix.** The missing version has [a stake](frozen-for-good.md), which the plan lists. The owner releases that, and writes the version again. If that gives the very same record, `ark renew` with the lookup puts the next one back.

**Since then** [a rescue replays proofs](../rescue-by-replay.md) and freezes nothing, so a missing version locks no name. `TestASavedLookupServesAsTheCertificateOfALostWrite` in internal/cli/own shows that `ark renew` and `ark submit` take a lookup.
