# An import took a later `$ORIGIN` for the domain of the whole file

**Found by** a tester of the fix for [import-origin-twice](import-origin-twice.md). It is older than that fix.

**How it showed.** A zone file took its domain from its server's configuration, and had a part under `$ORIGIN dev.example.com.`. The import exited with 0, and merged that part into the top of the name. Two variants of the earlier bug were left as well: `$ORIGIN example.com` after the SOA record, and `$ORIGIN corp` before it.

**The cause.** The first `$ORIGIN` was taken for the file's domain, wherever it stood.

**The fix.** If a record with a relative host comes before it, the file does not say its domain. The import is refused, and asks for `--origin`. An `$ORIGIN` under the name itself needs no such help. One that is in force at `@ SOA` is the domain, however it is spelled.

**The tests.** `TestALaterOriginIsNotTakenForTheFilesDomain`, and a new case of `TestAnOriginWithNoFinalDotIsAppliedOnce`.

**The cost.** Some files that were read rightly by luck now need `--origin`.

**Tried against it.** A tester of the fix found three more files whose records went to the wrong place, with exit code 0. A first record with a blank host did not count as relative, and now does. Of two different `$ORIGIN`s before `@ SOA` the first was taken, and such a file now needs `--origin`. And records that inherited the host of an SOA record with no final dot went under the domain twice, and are now at the top. Any other host with no final dot is still relative, as the standard has it. The tests are `TestAFileThatLeavesItsDomainInDoubtIsImportedOnlyWithAnOrigin` and `TestRecordsThatInheritTheHostOfAnSOAWithNoFinalDotAreAtTheTop`.
