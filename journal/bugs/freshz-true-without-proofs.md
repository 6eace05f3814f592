# A mirror's /freshz passed while it could prove nothing

**It is fixed.** A tester, a model, found it.

**How it showed.** While five operators awaited a vouch, every lookup got 503 and `/freshz` said 200.

**The cause.** The probe counted the operators that were connected and had shown a checkpoint. One that awaits a vouch does both, and signs no statement.

**The fix.** The probe looks up a random name, once a second at most, and passes only if that is answered. A probe that fails can take three seconds.

**The test.** `TestAMirrorIsNotProvingWhileConnectedOperatorsSignNoStatement`.
