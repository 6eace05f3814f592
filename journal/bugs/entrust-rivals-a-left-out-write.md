# After a rescue, `ark entrust` took the version of its own home's saved write

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left out an `ark add`. `ark entrust` exited with 0, and `ark renew` then with 3. `ark bulk lookup` followed by `ark bulk set` did the same.

**The cause.** The commands' guard took `--from` for consent. `entrust` and `redeem` set that version by themselves, and `ark bulk lookup` writes it into its file.

**The fix.** [The guard that has replaced it](updates-buries-a-write-behind-a-gap.md) yields to no flag.

**The cost.** None beyond that guard's.

**Since then** [one guard for lost writes](next-write-takes-a-lost-version.md) has replaced this one, and only `ark submit` puts a write back. The test is `TestNoCommandThatNamesItsVersionTakesThatOfALostWrite` in internal/cli/own.
