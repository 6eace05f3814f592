# Other slips in a change of roster could stop the registry

**Who found it** is not recorded.

**How it showed.** It was found by going through every field after `unicode-slip`. Operators certified a wait of 30 million checkpoints before a rejoin, new addresses for all seats at once, and offline keys that were no keys.

**The cause.** A roster was checked only for what a reader needs.

**The fix.** Operators, and the commands that draft and sign, hold a new change to [more rules](../../docs/protocol.md#3-the-roster). Readers do not, and only what a change alters is judged, so no registry that exists becomes invalid.

| Field | Why a slip in it no longer stops the registry |
|---|---|
| label, numbers of seats and shards | They cannot change. |
| rates, the wait before a rejoin | They have bounds both ways. |
| Unicode | It must have the form of a version. Whether any build has it cannot be told from the roster. |
| keys, addresses | They must be well formed, and change in one seat at a time. That is one fault, which the next change mends. |
| names, countries, relays | Nothing relies on them. A client that finds no relay dials the operator. |

**Tests.** `TestASlipIsRefusedInANewRosterButNotInACertifiedOne` and `TestOperatorsRefuseAChangeOfRosterThatCanOnlyBeASlip`.

**The cost.** Seats move one at a time.

**A second reader** went through the fields again, and looked for a change that one honest operator would admit and another refuse. There was none.

**What is left.** A roster cannot show that a key's secret exists, or that an address is the right one. Five offline keys that nobody holds would end all changes, so each newcomer should sign something with its own.
