# While an EPP create waited, `info` showed a stranger's name as the registrar's.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A create of a taken name waited for an allowance. `info` gave this registrar as the sponsor, and a transfer with the true code got 2304.

**The cause.** `info` answered from the stored claim, with no lookup.

**The fix.** It looks the name up privately, and shows `pendingCreate` only while the claim can succeed. So it gets 2400 if the registry cannot be read. The create itself reads the name a second after the seats have refused it, and ends with 2302.

**The test.** `TestAWaitingCreateDoesNotMakeAStrangersNameOurs`.
