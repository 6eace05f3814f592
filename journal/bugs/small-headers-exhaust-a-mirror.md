# Unfinished HTTP requests with many short header lines took a mirror to 2.5 GB

**It is fixed.**

**Found by** a tester, a model, on a real mirror.

**The cause.** `net/http` bounds the bytes of a request's headers, and not their number. It builds their map as the lines come, before any handler can count that against `buffer_bytes`.

**The fix.** The connection counts lines up to the blank one, above TLS, and refuses the 101st with 431. DNS over HTTPS has the same bound for HTTP/1. A lower bound on bytes would have refused honest cookies long before it helped: 4 kB still holds 680 lines.

Each row is one run, in which 8,192 connections from 64 addresses each send 16 kB and never end the request. The mirror had 43 MiB before.

| The 16 kB are | Peak before, MiB | After |
|---|--:|--:|
| 2,700 lines | 2,573 | 67 |
| 99 lines | | 413 |
| one line | 527 | |

**What is left.** A caller that pipelines can have 4 KiB of a request read ahead, whose lines go uncounted.

**The test.** `TestOnlyTooManyHeaderLinesEndAConnection` in internal/net/headerlines.
