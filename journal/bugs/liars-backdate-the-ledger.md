# Four liars backdated the ledger while three operators were down

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The liars stated a clock that stood still. A sale that was signed 45 s later was dated at the moment when the three went down, and `ark prove` proved that the buyer had owned the name before anything was signed.

**The cause.** The agreed time was the median of all 13 seats' newest clocks, however old.

**The fix.** From revision 4 the median is of the seats that have been heard since the last checkpoint, and a time that lags five clocks by over 10 s dates nothing. An operator that knows of a change of roster also goes on reporting its clock, since a stalled change froze the dates too. [The decision](../dates-beside-liars.md) has the options.

**The cost.** Beside four liars, one honest clock that is over 10 s fast leaves new versions without a date. With four operators unheard, one such clock also lets the liars move the time ahead, where it took three. Below revision 4 the bug stays.

**The test.** `TestAttackByHoldingTheTimeBack` and `TestAttackOnTheAgreedTimeBesideWrongClocks`, in internal/lab/sim, the referee's check of every date, and spec/gate/dates.go.
