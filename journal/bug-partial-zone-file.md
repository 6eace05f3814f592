# A killed `ark zone --out` left part of a zone

**How it showed.** A tester of the clients suspected it. The file had its final name from the start, and was removed only if the command lived to see an error. The first part of a zone is a zone too, which denies the other names.

**The fix.** It is written under a temporary name, synced, and only then given its own, as the command's other files are. The example in docs/dns.md now uses `--out`, since a command cannot take back its standard output.

**The test.** `TestAZoneFileIsNotThereUntilItIsWhole` fails without it.

**The cost.** One sync. A kill leaves a hidden temporary file beside the path.
