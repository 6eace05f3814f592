# `ark dns` hung up on a listed client's 129th connection

**It is fixed.** A tester, a model, found it.

**How it showed.** Of 200 connections from one address in `--clients`, as from an office behind NAT, 72 were closed with no reply.

**The cause.** The gates for TCP, TLS and HTTPS were not told the clients.

**The fix.** They trust the networks in `--clients`, so only the process's files bound those.

**The test.** `TestAListedClientMayHaveMoreConnectionsThanAStranger`.
