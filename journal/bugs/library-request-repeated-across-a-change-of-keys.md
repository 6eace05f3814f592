# A library's request was written again after the name's keys or data had changed

**It is fixed.**

**Found by** a tester, a model, in a fix that had not been released.

**How it showed.** A Go transfer that added a key was retried after another's edit, and undid that edit. In both libraries an edit that was retried after a change of keys was written again, or refused.

**The cause.** [The search](js-request-written-twice.md) guessed from the newest version whether the request was an edit or a transfer, and passed over a record of the other kind.

**The fix.** Any record with the id counts. The call succeeds if that record has made each change that the draft makes, and otherwise ends with a `LostError`.

**The cost.** A program cannot give one id to an edit and a transfer of one name.

**The test.** `TestADraftWithItsOwnIDIsKnownWhateverHasBecomeOfTheOwnerAndTheData` in client, and js/test/owner.test.js.
