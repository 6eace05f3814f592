# A second rescue lost what was saved after a restored write, though its pages were sound

**It is fixed.** A tester, a model, found it.

**How it showed.** A rescue froze version 2 of a name. Its owner restored 2 and 3, and saved 4. A second plan kept an older checkpoint, and was given pages with all three. It did not list version 2, and version 4 was lost.

**The cause.** A page does not prove that a frozen record's certificate was brought, so the plan rightly left that record out. But the versions after it were only in pages too, and so were not at stake.

**The first fix.** The plan listed the slot, and froze whatever the pages had of the name. That went when plans ceased to freeze anything, and its test went with it, so the bug came back.

**The fix.** A plan lists every record that it has only on a party's word or in a page, and that it cannot carry because its slot is frozen or the version before is missing. It still does not carry them, since a liar's page would then thaw a slot. The slot stays frozen, so nobody else can take it, and the owner puts the versions back with `ark renew`.

**The cost.** Liars can add lines to that list, but only where the plan takes their word anyway.

**The test.** `TestASecondRescueListsWhatFollowedAThawedWrite`, in internal/server/rescue.
