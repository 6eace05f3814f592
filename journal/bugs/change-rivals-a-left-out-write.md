# After a rescue, a command took the version of its own home's saved write

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left an `ark add` out. The next `ark add` was the first command to hear of the rescue. It advised `ark renew`, and went on to save another record as that version.

**The cause.** Nothing compared a change with the certificates that the home has.

**The fix.** A change is refused if the home has a certificate of the next version that follows the same record. [A later guard](updates-buries-a-write-behind-a-gap.md) has replaced this one, and no longer yields to `--from` or `--force`.

**The cost.** A script's change to such a name exits with 3 until `ark renew` has run.

**Since then** [one guard for lost writes](next-write-takes-a-lost-version.md) has replaced this one, and only `ark submit` puts a write back. The test is `TestNoWriteTakesTheVersionOfALostOneUntilThatIsRestoredOrGivenUp` in internal/cli/own.
