# The page called imported histories forged, and could be made to forget changes of roster

**Found by** the review of d98578b, in its part on reading.

**How it showed.** The history of a name that was imported at genesis was shown as forged. A mirror could keep the page from storing a change, by sending rubbish after it, or take it back through a tab that had been open for longer.

**The cause.** The page checked version 1 for the registry's id alone. It stored changes only after a whole list had passed, and each tab wrote over what the others had stored.

**The fix.** Version 1 is checked as the verifier's `history` does. What has been followed is stored even if the rest of the list fails. Before it stores, a tab follows what is there.

**Tests.** `js/test/remember.test.js`. The fix costs nothing.

**Tried against it.** The first cure kept the longer of two tabs' lists, so a longer forged branch replaced the true one unnoticed. The lists are now weighed like any two servers'.

**A second reader** read the storing of changes for lists in which one is forged, for two tabs on different branches, and for a fork that is settled later, and found no way to take a change back. A result that is on the screen stays there when the roster changes.

**What is left.** A tab learns what another has stored only when it is opened, or hears news itself.
