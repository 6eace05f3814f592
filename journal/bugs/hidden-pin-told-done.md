# A pin that was hidden was called done

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** The name's own pin hid the manager's, and `ark pin` of the manager, with the key that its text had, exited with 0.

**The cause.** Only the records that a write adds were judged.

**The fix.** `ark add` and `ark pin` also refuse a record that is there already and is not served.

**The test.** `TestAManagerIsKnownForOneWhateverBecomesOfItsText`.
