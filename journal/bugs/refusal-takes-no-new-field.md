# In a rolling upgrade, clients hung up on every seat that refused them anything

**It is fixed, and was in no release.** `TestARollingUpgradeUnderLoad` found it, in one run of four.

**How it showed.** Late in the upgrade, a client got no outcome for a minute for claims that were in the ledger. The operators were well, and had let no request expire. Runs that passed waited up to 19 s for progress.

**Wrong guesses.** The teller, the desk's held hedges and the gathered writes had all just landed, and each could plausibly lose an outcome. A trace of each slow write in the client cleared them at once: its connections to honest seats ended some 20 ms after it had written to them. The client logs no reason for a lost connection. A line added for that gave the cause.

**The cause.** A Refusal left out its last two fields, `intervalUs` and `barMs`, when both were 0. The test's next release adds a field to every message, and a client read that as `intervalUs` and then found no `barMs`. So it hung up on an upgraded seat at its first refusal, and the notice for a hedge is a refusal. Soon it was connected only to liars who sent it none, and had used up its allowance of dials. While `intervalUs` was the only such field, the new one had merely been misread as it.

**The fix.** This was the third bug of its kind, after [the statement](statement-hid-new-fields.md) and [the probe](probe-takes-no-new-field.md). Now no message leaves a field out for being empty. That also mends `Ask`, and `Answer`, whose `age` would have been misread.

**The cost.** Two bytes in a Refusal, and one in an Ask or an Answer, if those fields are empty.

**The test.** `TestANewFieldAfterEmptyOnesIsSkipped`, in internal/net/wire, tries every type of message with its last fields empty. The older test filled every field, and so saw none of the three.
