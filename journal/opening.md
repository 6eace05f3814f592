# An opening: a bell, draws and allowances

## The problem

A registry took claims as soon as nine operators ran. One key took 20,000 names in 19 s. A race went to the first block, and within a block to a hash that the leader could grind. Liars who did not lead won 127 of 150 races.

## The decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does the fold know a bundle's kind and cost? | The key has a price, but only under a roster with an allowance. An operator gives no receipt to claims without one | A kind and a cost in every key would change the keys of stored bundles |
| What does a claim cost? | 1 for each full 1,000 of its envelope | Rounding a bundle up would charge 2 for a lone claim of 1,048 bytes, and a sponsor's bill would not add up |
| Where is the lot stated? | In the round of the winners' entry, as 36 bits. Every certificate of a claim then carries it, and no verifier had to change | In the checkpoint, a loser would wait half a second longer, need 2.5 kB more, and still have nothing that ties the winner to that lot. A leaf in each list would cost a path |
| When does the gate turn after a change of roster? | At the start of the new epoch | At the old one's last block, not every operator knows the next rules, so their states would differ |
| What if the agreed time jumps over all the draws? | A closed gate always opens into a window | Otherwise a stall at the bell would give the best names to the quickest |
| Does a seat stop bundling between two windows? | No. Those receipts are ignored, and the next epoch [inherits](cheap-epochs.md) the bundles | It would have been one more rule |
| How does a claimant know that it has been entered? | It does not, and so it hands its claim to five seats. They bundle it once | A proof of entry would be a new kind of certificate, of about the size of one more seat's outcome |

The lot first hashed only the keys. The lab's five liars, who must be able to make two certificates, then could not: their twin blocks differ only in their digests. The digest is now hashed too, which gives a leader nothing while one key is unknown.

A lot of 36 bits can be guessed once in 69 billion tries, and each try costs a claim.

The end of a window can open 400,000 envelopes in one block. They are opened on several cores, and drawn 512 to a turn. One forged favourite used to have all its rivals checked, which is 300 signatures for each name in a race, so each pass now checks eight times as many as the last.
