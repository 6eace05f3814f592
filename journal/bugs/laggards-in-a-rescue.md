# A rescue gave a saved name to a thief, on the word of a retired key and misled laggards

**Found by** a tester who attacked the fixes, on the planner alone, with signatures made by hand.

**How it showed.** Four honest operators had been cut off since before a key was replaced. With that key, the liars had them certify a thief's claim and an update of it under the old roster.
The owner's claim was saved under the new roster, after the last checkpoint, and five surveys showed it. The plan carried the thief's over, counted it as certified, and listed nothing. One laggard's honest survey and four liars' did the same with no certificate.

**The cause.** The plan held that five seated operators include an honest one, who endorses only what is true. An honest operator can be misled with a retired key.
So the forged update had the rank of a true winner, and raised the claim before it to that of a certificate, whose rivals are not listed.

**The fix.** Nothing that a retired key could have brought about settles a slot.

- A quorum with a retired signer, and five endorsers of whom one may have been misled, have ranks of their own, below those of operators who cannot have been. Their rivals are always listed.
- An operator cannot have been misled if no key has left since the roster of its checkpoint. For that to hold of one that has caught up since, its survey no longer gives its endorsements from before that roster as such.
- If the checkpoint that is kept is of a later roster, the old roster's certificates are passed over, and a laggard does not count among five. Its endorsements are still heard, since it may have voted truly under the new roster.
- If the checkpoint that is kept has a retired signer itself, it may be the laggards' work. The plan then refuses if a source shows a checkpoint that it contradicts, and lists each slot in which a source shows another record.

**The tests.** `TestMisledLaggardsTakeNoSavedNameInARescue`, which has the tester's cases, and the others of `laggards_test.go` in internal/server/rescue.

**What is left.** Until a shard has a checkpoint under the new roster, the old roster's last true certificates look just like the laggards'. The thief's record may then be carried over, and the plan lists the slot. The owner's certificate under the new roster saves the name.
A laggard that has caught up since, and makes its survey with an earlier build, still counts as informed.

**The cost.** After a key has been replaced, a plan may call fewer writes certified, and list more. An operator whose ledger is just behind the new roster does not count among five, so liars can contest a little more. No format has changed.

**Tried against it.** In three rescues during a handover, a tester's plans listed 2, 8 and 2 ordinary lost races in the words that a theft would get. A record that nobody has endorsed now gets other words, and one that its owner has not signed is not listed.

**Since then** [a rescue replays proofs](../rescue-by-replay.md), and lists a rival of a kept record only if it is proven to have won. So lost races are not listed, and their words and their test are gone.
