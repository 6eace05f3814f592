# A Go client behind a proxy could not write for minutes after its connections had gone dead

**It is fixed.** A tester, a model, found it.

**How it showed.** A client that was connected to every seat through a local proxy ended each claim with "outcome unknown" once its machine's address had changed. A new client was served at once.

**The cause.** [Only TCP's timeout](dead-links.md) ended a dead connection to an operator, and the proxy acknowledged everything.

**The fix.** A client hangs up on any server that owes it the answer to a ping, and has said nothing for 30 s. That also holds on systems without that timeout.

**The cost.** Recovery takes up to 40 s. A shorter wait would have a crowd shake hands again with an operator that is only overloaded.

**The test.** `TestAClientBehindAProxyGivesUpConnectionsThatHaveGoneDead`.
