# An EPP update with a DS record in `<secDNS:chg>` got 1000 and changed nothing.

**It is fixed.** It was found by a tester, a model.

**How it showed.** Software that rolls a key as in secDNS-1.0 was told that it had succeeded, and the old DS record stayed in service.

**The cause.** The handler read the element's children only to refuse `maxSigLife`, and dropped the rest.

**The fix.** It reads only `maxSigLife`, so any other child gets 2001.

**The test.** `TestADSRecordInAChangeIsRefused`.
