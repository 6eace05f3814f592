# A second rescue lost what was saved after a restored write, though its pages were sound

**It is fixed.** A tester, a model, found it.

**How it showed.** A rescue froze version 2 of a name. Its owner restored 2 and 3, and saved 4. A second plan kept an older checkpoint, and was given pages with all three. It did not list version 2, and version 4 was lost.

**The cause.** A page does not prove that a frozen record's certificate was brought, so the plan rightly left that record out. But the versions after it were only in pages too, and so were not at stake.

**The fix.** The plan lists the slot, and freezes whatever the pages have of a name that is still frozen. The owner renews once more.

**The test.** `TestASecondRescueFreezesWhatWasSavedAfterARestoredWrite`, in internal/server/rescue.
