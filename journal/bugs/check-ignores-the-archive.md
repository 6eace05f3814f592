# `ark operator check` called a configuration good whose archive would stop the start

**It is fixed.** It came with the archive, and was never released. A tester, a model, found it on real processes.

**How it showed.** The setting `archive` named another shard's directory, or a file. The check said "The configuration is good", and `ark operator run` then refused to start. An upgrade relies on that check before each restart, so the operator would have stayed down.

**The cause.** Only a start looked at the archive.

**The fix.** The check and the start share one test of the directory. The check also fails if the ledger has used an archive and the setting is gone.

**The test.** `founding.txtar`, in cmd/ark/testdata.
