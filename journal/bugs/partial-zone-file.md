# A killed `ark zone --out` left part of a zone

**How it showed.** A tester of the clients suspected it. The file had its final name from the start, and was removed only if the command lived to see an error. Thirty kills in thirty left a partial file, though BIND loaded none of those.
Of a zone of mixed records that was cut at each multiple of 4 KiB, as a kill cuts it, BIND loaded 3 parts of 12. Such a part denies the other names.

**The fix.** It is written under a temporary name, synced, and only then given its own, as the command's other files are. The example in docs/dns.md now uses `--out`, since a command cannot take back its standard output.

**The test.** `TestAZoneFileIsNotThereUntilItIsWhole` fails without it.

**The cost.** One sync. A kill leaves a hidden temporary file beside the path.
