# The page forgot two writes whose outcome was not known

**Found by** a tester of the clients.

**How it showed.** An owner who took an edit back after *Not known* was told "the records are as they were", although the edit was saved. And a page that was reloaded during a claim did not list the name as not confirmed, so nothing led the owner to send the claim again instead of looking the name up.

**The cause.** The page compared the text with the version that it had opened, whatever it had sent since. It listed a claim only once the library had given up on it.

**The fix.** After an unknown outcome the old records can be signed as the next version. That either takes the place of the earlier write, or shows that it is saved, and the owner then reviews the change against it. A claim is listed before it leaves.

**The tests.** `TestAnEditWhoseOutcomeIsNotKnownCanBeUndone` and `TestAClaimIsListedThoughThePageIsReloadedBeforeItsOutcome`.

**The cost.** None.

**What was left.** The page [remembered an edit with no outcome only until it was closed](page-forgets-a-pending-edit.md).

**Tried against it.** A tester of the fix found two more places. After an edit with no known outcome, choosing a name said that the changes "have not been saved". The page now says that they may be, and that dropping them does not take back what was sent. And the claim of a name that was on the list already, and had been released since, left the old version listed, so choosing it looked the name up. Every claim now lists its name as not confirmed, and one that is refused puts the old entry back. The tests are `TestAnEditWhoseOutcomeIsNotKnownIsNotCalledUnsaved` and `TestAClaimOfANameThatIsListedAlreadyIsListedAsNotConfirmed`.
