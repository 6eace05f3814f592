# One liar could have a rescue's plan list any slot as it would a theft

**Found** as a lead on the fix of [laggards-in-a-rescue](laggards-in-a-rescue.md), and then reproduced.

**How it showed.** The kept checkpoint had a retired signer, and one survey had a made-up record whose `Prev` was no record's digest. The plan listed its slot with "a retired key may have forged that checkpoint". A true theft could hide among many such lines.

**The cause.** A rival that its owner has not signed is not listed. But if it follows an unknown version, nothing shows who its owner is, and it was taken as signed.

**The fix.** Such a record is still listed, since it may follow a true version that no survey shows. Unless it has a certificate, or too many endorsers to all be liars, the plan says that it cannot be checked, and that a liar may have made it up.
A slot is listed for the gravest of its records, so that a made-up one cannot soften the words for a true one. What is carried over has not changed.

**The cost.** Given such a record, this build and the one before list it in different words.

**What is left.** A first claim needs only its own key, so a liar can still endorse a rival of any version 1, and have it listed in the words for a theft. One honest operator's endorsement of a true claim looks just the same.

**Since then** [a rescue replays proofs](../rescue-by-replay.md), and lists a rival of a kept record only if it is proven to have won. In internal/server/rescue, `TestWhatIsCarriedOver` demands that what only liars show is not listed, and `TestACertifiedRecordThatFollowsNoKeptVersionIsListedAsAPossibleTheft` that a possible theft is.
