# Halting two keys that share a keep set the log of the newer aside

**It is fixed.** A tester, a model, saw it once.

**How it showed.** It repeats if a prepared key that has never run halts, and the outgoing key then halts or starts. The new key's directory is taken for an old copy.

**The cause.** A directory could take its turn on a keep only if its key had run there, and a halt uses the directory without running.

**The fix.** The keep notes a prepared key when that first uses its directory in any way.

**The cost.** One more write, once.

**The test.** `TestTwoKeysThatShareAKeepRunAndHaltInAnyOrder`, in internal/store/custody.
