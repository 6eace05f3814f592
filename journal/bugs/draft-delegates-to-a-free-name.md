# A draft could delegate to a name server in a name that anybody could claim

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** The server's name was released after the draft was made, or could not be read then. `ark submit` saved the delegation.

**The cause.** The check was made only when the draft was written, and a draft goes on without an answer.

**The fix.** `ark submit` checks new servers and a new `$INCLUDE` line, and sends nothing without an answer. A draft whose version is decided already is told its outcome. That costs a lookup for each such name.

**Since then** a draft [names its server's tenure](../references.md), so a server whose name has been released meanwhile is not served, and `ark submit` need not check. The tests are `TestADraftDelegatesToNobodyWhoHasClaimedItsServersNameSince` and `TestNotEvenADraftGoesOnIfItsNameServersOwnerCannotBeLookedUp` in internal/cli/own.
