# The directory of a starting operator was called a restored copy

**Found by** `TestUpgrade`, which failed once on a busy machine.

**How it showed.** `ark operator vouch`, run just after a restart, refused a sound directory as "put back from a copy". `ark operator check` could say the same. The operator itself was never misled, since it reads under its lock.

**The cause.** `custody.Inspect` takes no lock. It read the stamp, which holds the birth of its own file, then the log, and only then asked when the stamp's file was born. An operator that started in between had replaced that file.
A loop of inspections beside 91 starts said "its files are copies" in 2 of 1,111.

**The fix.** An inspection that finds a directory restored or empty reads it again, and believes the finding only if the stamp and the log's files are unchanged. It stops after ten readings.

**Not chosen.** Taking the stamp's contents and birth from one open file mends this race, but not that with a log whose files are trimmed between being listed and being read. A lock would have to be one that the operator waits for.
Comparing the keep too would never settle for an old copy whose original is running.

**Tests.** `TestAnOperatorThatStartsDuringAnInspectionIsNotCalledRestored` starts the operator at that very point, and fails every time with one reading.
The same loop then found nothing wrong in 8,109 inspections beside 730 starts.
