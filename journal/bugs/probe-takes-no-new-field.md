# A field added to the probe stopped the registry in a rolling upgrade

**It is fixed, and was in no release.** `TestARollingUpgradeUnderLoad` found it.

**How it showed.** Each upgraded operator logged `shares: the connection ended: EOF` of every peer. The registry went on until the ninth operator was stopped for its upgrade, and then stood still.

**The cause.** `GetStatus` had gained the list `revoked`, which was left out when it was empty. The test's next release adds a field to the end of every message, and a receiver read that as the length of the list. So every probe was malformed, and the peer hung up the link that carries both probes and shares. In the end too few shares arrived to open any claim.

**The fix.** The list is always written, at the cost of one byte. A message that ends before it is still understood.

**What was left.** `Ask`, `Answer` and `Refusal` still left out their last fields when those were empty, [which caused another stall](refusal-takes-no-new-field.md).

**The tests.** `TestANewFieldAfterEmptyOnesIsSkipped`, in internal/net/wire, and the one above, in cmd/arkcheck.
