# A write that a rescue has frozen cannot come back once five of its signers' keys have been replaced

**It is open.** A model that read the documents found it.

**How it shows.** `ark renew` says that the write was given up, though its owner holds the certificate. A buyer is in the same place if the seller withholds the frozen version before the buyer's.

**Why it stays.** Retired keys may leak. Five of them and four liars can sign a certificate of the rival, and nothing tells the two apart. To accept either would let a thief take a saved write's place. A rescue cannot record which certificate is true, since it would carry that record over if it knew.

**What was tried.** [A patch](../../experiments/recovery/lapsed-certificate.patch) takes four seated signers. The marked test then passes, and `TestRetiredKeysAndLiarsCannotThawARival` fails: a thief gets the name. The two tests differ only in which four seats are honest, so no rule passes both. [The model](../../spec/rescue/stakes.go) finds the same theft.

**What helps.** A certificate that is handed to the plan is judged before the rescue replaces any key. And a name that has an owner is no longer blocked: its owners can [release their stakes](frozen-for-good.md), and make the change again.

**The test.** `TestAFrozenWriteComesBackThoughFiveOfItsSignersHaveBeenReplaced`, in internal/server/rescue, is expected to fail.
