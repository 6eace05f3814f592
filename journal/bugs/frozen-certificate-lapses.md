# A write that a rescue had frozen could not come back once five of its signers' keys had been replaced

A model that read the documents found it.

**How it showed.** `ark renew` said that the write was given up, though its owner held the certificate. Four liars and one lost disk could force a rescue and contest the write, and the parties would then replace just those five keys.

**The cause.** Retired keys may leak. Five of them and four liars can sign a certificate of the rival, and nothing tells the two apart. [A patch](../../experiments/recovery/lapsed-certificate.patch) that took four seated signers gave the name to a thief.

**The fix.** [A rescue replays proofs](../rescue-by-replay.md), and freezes nothing. A survivor proves its endorsements before any key is replaced.

**What is left.** A version that an older release's rescue froze still needs five seated signers.

**The test.** `TestAContestedWriteIsCarriedOverThoughFiveOfItsSignersAreReplaced`, in internal/server/rescue.
