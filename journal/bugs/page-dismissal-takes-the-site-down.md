# Dismissing the manager took the site down, with no word of that

**It is fixed.**

**Found by** a tester, a model, who used the page as a new owner would. It had no script, and was reproduced with the tests below against the page of 344c211f.

**How it showed.** The review showed only the `$INCLUDE` line going. Afterwards A and MX gave nothing.

**The cause.** The review compared texts, and the editor showed none of the manager's records.

**The fix.** The editor shows what is served. A dismissal can copy the manager's records into the name, and does so by default for the name's own manager. Otherwise the review lists each record that would stop being served.

**The cost.** A name has room for 4,096 bytes, so a copy may not fit. That is refused before anything is written.

**The tests** are in internal/gateway/web: `TestADismissalKeepsTheSiteUpOrSaysThatItWillNot`.
