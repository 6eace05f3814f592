# A quota that was raised while the operator was stopped was filled from another sponsor's

**It is fixed.** A tester, a model, found it.

**How it showed.** The public had spent its part of 300 a day. One sponsor's line went from 10 to 200 during a restart, and another, which had never claimed, fell from 100 to 36.

**The cause.** The books say how far each account is from full, and the desk read that against the new sizes. So it could not tell what had just been gained, and took the excess from everybody.

**The fix.** A restarted desk first fits its accounts to the allowance under the stored list, and then takes up the new one as a running desk does.

**The test.** `TestAQuotaThatIsRaisedWhileTheSeatIsStoppedTakesNothingOfAnothers`, in internal/server/operator.
