# A damaged EPP store replaced its sound copy

**It is fixed.** It was found by a tester, a model.

**How it showed.** One bit flipped in a table of `--dir`, and the gateway died on it while other sessions wrote. The next start copied that store over `--copy`, and deleted the sound one.

**The cause.** The start preferred the database that was ahead, and copied its files unread.

**The fix.** A start opens both databases read-only, and checks every block of every table. Only a sound one that has all of the other's transactions may replace it, and the copy is checked again before it takes its place. If only a damaged one has the last transactions, the gateway refuses to start and says what to move away: the other could be a backup, and nothing on it shows that. What is replaced is kept. A copy on the same disk no longer shares its tables by hard links.

**The cost.** A start reads both stores whole. A kept store takes its room on the disk.

**The test.** `TestADamagedStoreReplacesNoSoundOne` and `TestAStoreThatIsBehindIsKeptWithTheAdministratorsFiles`.
