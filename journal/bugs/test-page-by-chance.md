# `TestPage` could fail by chance

**Found by** the review of d98578b, as a lead.

**How it showed.** It was found by reading: the test demanded that every liar who had sent two batches under one number be convicted. In the simulator, one such batch that is followed at once by an honest one goes unnoticed.

**The cause.** Operators pass on only the newest header of each seat, so whether two of them compare a given batch is a matter of timing. No promise says that they do: [lies may leave no trace](../../docs/security.md#lies-that-leave-no-trace).

**The fix** is in the test. When an honest operator is sent the second face of a batch, the test's network sends it the first too. It still demands the conviction of all who have lied, by the operators' own comparison, and all four on the page.

**The cost.** This test no longer shows that headers are passed on in pulses. `TestAttackByTwoBatchesUnderOneNumber` in the simulator does, and fails if they are not.
