# A saved EPP command that was sent again in an outage was told that nothing had changed.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A create and a delete were saved, and their replies lost. Sent again while the registry could not be read, both got 2400.

**The cause.** The gateway looked for the command's receipt only after a successful lookup.

**The fix.** If the name cannot be read, or its turn does not come, one transaction looks for the command among the unfinished writes and the receipts. The lookup still comes first, since a change by somebody else voids a receipt.

**The test.** `TestARepeatedCommandGetsItsReplyWhileTheRegistryCannotBeRead`.
