# The review of a manager's transfer did not say whose records went with it

**It is fixed.**

**Found by** a tester, a model, who used the page as a new owner would. It had no script, and was reproduced with the tests below against the page of 344c211f.

**How it showed.** `florist-records.ark` was reviewed like any name, though its new owner would write the records of `florist.ark`.

**The cause.** The page did not know which names include a name.

**The fix.** [The page finds that out](../../js/page/dedicated.js) from the name's comment or spelling, and from the owner's other names, and verifies it. The list, the editor, a transfer's review and a draft's all say so.

**The cost.** A lookup for each such name. A stranger's name that includes this one stays unknown, since nothing lists those.

**The tests** are in internal/gateway/web: `TestTheTransferOfAManagerSaysWhatElseGoes`.
