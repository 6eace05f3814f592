# A suite that passes every time

One flaky test stops every change. So each package's tests were compiled, and run in many copies at once on 2 or 8 of 32 shared vCPUs (Intel Xeon, model 207).
Tests that were wrong are in [changed-tests](changed-tests.md#making-the-suite-steady). These failures were the system's:

| Seen | Cause | Cure |
|---|---|---|
| NSD stayed one serial behind, 1 run in 120 | it acknowledges a NOTIFY that comes during a transfer, and then forgets it, unless that names a newer serial | NOTIFY carries the SOA |
| A primary that was ready refused a connection, 1 run in 192 | it could publish before its port was open | it listens first |
