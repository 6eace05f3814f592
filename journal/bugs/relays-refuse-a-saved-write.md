# Stolen relays had a saved transfer called refused

**Found by** a tester, a model, at 344c211f.

**How it showed.** Thieves with five relays' keys passed a transfer on, and answered "bad signature". `ark transfer` exited with 5, and the name was the buyer's.

**The cause.** An unsigned reason was believed from five seats, and a relay speaks for its seat.

**The fix.** Wherever five seats' word stands in for a proof, only a connection to the operator's own key counts: for a refusal, a denial of a history, and a stale answer between keys. When five seats refuse through relays, the Go client first checks the record itself, and otherwise sends it to those operators. JavaScript reaches only mirrors, so it calls a write refused only if it can verify the fault. See [the decision](../own-word.md).

**The cost.** A bad update through relays takes one more lookup. A refusal that the client cannot check, such as a frozen version, ends as unknown in JavaScript, and in Go if the operators' own ports are closed.

**The test.** `TestStolenRelaysCannotCallASavedWriteRefused` and the three beside it, and "a record that is called bad by every seat's mirror" in js/test/owner.test.js.
