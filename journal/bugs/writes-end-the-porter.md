# Copies of a claim could end the connections of all of a porter's clients

**It is fixed.** A second tester found it as `copies-of-a-claim-end-the-porter`.

**Found by** two testers, both models.

**How it showed.** During a draw, 16 or 32 addresses sent one seat over 100,000 copies of a small claim, for a name whose record has 4 kB. At the window's end the operator killed its porter, and a bystander lost its connection.

**The cause.** Each copy has its own outcome, and all were sent at once on an uplink that may queue 256 MB. A relay's uplink has less. [The fix for watches](watches-end-the-porter.md) had covered only those.

**The fix.** [An answer waits until its connection has room](../answers-that-wait.md), whatever has asked for it. The operator also begins no request of a relay's while 16 MB wait on the way there, as it did for the porter's reads.

**The cost.** See that page.

**The tests.** `TestWritesThatFallDueTogetherEndNobodyElsesConnection` in internal/server/porter, and `TestAClientThatDoesNotReadHoldsUpNobodyAndKeepsLittle` in internal/core/admission.
