# An unset variable made `ark remove` erase every TXT record

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `ark remove paper @ TXT "$token"` erased three records with exit code 0. `--propose ""` wrote for real, and `--key ""` signed with the default key.

**The cause.** Empty words vanished as they were joined, and every flag took empty text for its absence.

**The fix.** The wrapper around every command refuses an empty or blank argument, flag value or member of a list. The exceptions have a meaning: a label, data beside `--empty`, and the address of a listener that is to be off. `remove` also refuses a quoted record that begins or ends with a space, which is what `"@ TXT $token"` becomes.

**The cost.** A script that passed an empty flag to mean "none" must leave the flag out.

**The test.** `TestAnEmptyArgumentIsNotTakenForAnAbsentOne` in internal/cli/own.
