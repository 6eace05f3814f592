# `--import` of a Windows DNS export gave records the wrong TTL

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The file had no `$TTL`, a default of 3600 in its SOA record, and one record of 604800. The records before that one were saved with 300, and those after it with 604800.

**The cause.** With no `$TTL`, each record took the TTL of the one before.

**The fix.** An SOA record that has no TTL of its own sets the default by its last field, as it does for BIND.

**The test.** The case "Windows DNS" of `TestProvidersExportsAreReadAsTheyAreMeant`.
