# Everyday edits were “Saved”, and DNS kept the old records

**It is fixed.**

**Found by** a tester, a model, who used the page as a new owner would. It had no script, and was reproduced with the tests below against the page of 344c211f.

**How it showed.** After a site was set up and the name protected, a new address in the manager was saved and never served.

**The cause.** The records stayed in the protected name, where they win. The review judged only the text that was being edited.

**The fix.** A protection [moves the records](../../js/page/copy.js) to the manager. Each edit [compares what is served](../../js/page/effects.js) before and after, and one whose new record would not be served is refused with the reason.

**The cost.** A thief of the everyday key can change the site until that key is replaced. [The page's design](../managers-in-the-page.md) has the time of a review.

**The tests** are in internal/gateway/web: `TestAnEditThatTheNamesOwnRecordsWouldHideIsRefused`, `TestAnEditShowsWhatElseWouldStopBeingServed`, `TestASiteIsServedFromItsSetupToItsRecovery` and `TestThePageCopiesRecordsSoThatGatewaysServeTheSame`.
