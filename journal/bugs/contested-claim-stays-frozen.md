# A free name whose claim a liar contests in a rescue can stay frozen for good

**It is open.** A model that read the documents found it.

**How it shows.** An honest survey says that one claim has won, and a liar's that another has. Neither was saved, so no certificate comes, and nobody can claim the name.

**Why it stays.** The plan cannot tell which survey lies, so each claimant may be the slow owner of a saved write. [Stakes](frozen-for-good.md) would have to go to both, and the liar would keep its own. To thaw without it would lose a saved claim when the roles are the other way round, as [the model](../../spec/rescue/stakes.go) shows for a sale. The liar gains no more than by owning the name.

**What helps.** The plan lists the name before anyone signs, and the parties can leave the liar's survey out.

**The test.** `TestAContestedClaimCanBeGivenUp`, in internal/server/rescue, is expected to fail.
