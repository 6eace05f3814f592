# A replaced operator that ran on made a stale answer pass as fresh

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An honest operator was cut off, and replaced from an empty disk. Four more were cut off, and the other nine saved an update. The old process, those four and four liars vouched for the version before, for as long as the run lasted.

**The cause.** A statement named no life, so it was the one kind of word that a rejoin did not void. The manual called that a limit.

**The fix.** From revision 4 a statement says since which checkpoint each seat has had its present process, and a reader counts only nine of which none shows that another has been replaced. [The decision](../holders.md) has the options, and what the model found.

**The cost.** Up to 9 bytes in each statement for each seat that has ever rejoined. Mirrors and relays of 344c211f, and its `ark dns --data`, reject such statements, so they must be upgraded before the amendment. Its clients accept them, and do not gain the protection.

**The test.** `TestAttackWithTheStatementsOfAReplacedProcess` and `TestReadsGoOnBesideLiarsWhoKeepRejoining`, in internal/lab/sim, whose storms now also read from keys that run twice. `TestAProcessThatHasSignedItsOwnReplacementAnswersNoReader`, in internal/core/signer. Eleven vectors, for all three verifiers, and two rules of spec/lives.
