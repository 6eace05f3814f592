# Four small faults of the archive

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue's plan refused an operator's data directory and archive as two ledgers. An operator that had lost its archive set a sound file aside, and fetched it again. A read-only archive stopped every start. The unit did not wait for the archive's mount.

**The cause.** The plan opened each directory alone. A floor needed a file that began at a segment or at the newest base's cut. The start insisted on labelling the archive.

**The fix.** The plan joins a data directory with the archive whose files end where its own begin. A file that spans the cut is split there, and a file whose bytes have been fetched again is removed and not set aside. The label is optional. The unit has `RequiresMountsFor` and `ReadWritePaths` for the usual path.

**The test.** `TestAnOperatorsDataAndArchiveMayBeNamedApart` in internal/server/rescue, `TestALostArchiveCostsNoSoundFile` in internal/store/ledger, and `TestScripts/slow-start` in cmd/ark.
