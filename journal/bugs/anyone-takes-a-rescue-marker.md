# A stranger could take a rescue's marker, and have its records served

**It is fixed.** A tester, a model, found it.

**How it showed.** A client signed version 2 of the stamp with the notary's key, whose seed is public, and gave it to itself. The gateways served its records. Nothing thawed.

**The cause.** Only a name's first version is held to the rules for international names.

**The fix.** Version 2 of every marker counts as frozen, so only a rescue can make one. A marker that has been taken stays so, and a stake is a name that its holder can use or release.

**The test.** `TestNobodyCanTakeAMarkerByItsPublicSeed`, in internal/server/rescue.
