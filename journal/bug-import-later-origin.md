# An import took a later `$ORIGIN` for the domain of the whole file

**Found by** a tester of the fix for [import-origin-twice](bug-import-origin-twice.md). It is older than that fix.

**How it showed.** A zone file took its domain from its server's configuration, and had a part under `$ORIGIN dev.example.com.`. The import exited with 0, and merged that part into the top of the name. Two variants of the earlier bug were left as well: `$ORIGIN example.com` after the SOA record, and `$ORIGIN corp` before it.

**The cause.** The first `$ORIGIN` was taken for the file's domain, wherever it stood.

**The fix.** If a record with a relative host comes before it, the file does not say its domain. The import is refused, and asks for `--origin`. An `$ORIGIN` under the name itself needs no such help. One that is in force at `@ SOA` is the domain, however it is spelled.

**The tests.** `TestALaterOriginIsNotTakenForTheFilesDomain`, and a new case of `TestAnOriginWithNoFinalDotIsAppliedOnce`.

**The cost.** Some files that were read rightly by luck now need `--origin`.
