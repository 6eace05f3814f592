# Once a key has been replaced, one false survey can freeze a version until its owners release their stakes

**It is no bug.** A tester, a model, found it.

**How it showed.** An owner had signed two rivals. A liar's survey endorsed both and showed no checkpoint, and the plan froze the version and gave out stakes.

**Why it must.** An honest operator gives that very survey if retired keys led it to one record, it then endorsed the saved one, and its ledger was damaged. To hear [only its last word](frozen-for-good.md) could lose the saved write. Two liars can freeze such a version in any case.
