# Each seat gets only its own share

## The problem

A claim cost 15.8 kB between the operators. A census of messages put 7.5 kB of that on the envelope's 13 commitments and 13 wrapped shares, which its seat sent to each of 12 peers. A peer needs one of each to check its own share.
It needed the other commitments only to tell a peer's false share from a true one.

## The options

| Design | Bytes to a peer, for a body of 326 | Verdict |
|---|--:|---|
| The whole envelope | 990 | What there was |
| All commitments, and one wrapped share | 798 | It needs no change in clients, and saves less than half as much |
| The same envelope, with a SHA-256 midstate in place of the commitments | about 450 | Unsafe, on paper. The receiver cannot check the part of the id that names the shard, so a liar could have the envelope opened elsewhere |
| A tree over the commitments, and a path with every share | 537, and 139 for each share | Shares go to all, so this costs 21 kB more than it saves 5 |
| **A tree, and shares without paths** | **537** | Built |
| The same, with each share sent to the 8 nearest peers | 537 | It would save 0.8 kB. But a liar's bundle may have shares at only five operators, and each such block would then wait for a fetch. Not built |
| Hashes of 24 bytes | 498 | A collision makes an envelope void at some operators only, and 2⁹⁶ hashes are no longer out of reach. Not built |

Five shares are checked together: they are extended to 13, and the tree over those must have the envelope's root. If it does not, either a sender or the claimant has cheated, and the operator asks for paths.

## What it costs elsewhere

- **Anyone can add a round trip to a block**, with one misdealt envelope. The lab's `starve` now puts one in each bundle. Sending paths unasked at the first doubt would make that one hop, but it needs room for paths that come before their block, and a second rule for false shares, which only one operator may see. We kept the one rule.
- A peer that sends a false share is found out when the envelope opens, so four liars cause at most four such rounds in a term.
- A round of paths is about 20 kB. A lane pays 2,000 for it, so a road that is full of misdealt envelopes needs no more of a link than one that is full of claims.
- **The identity of an envelope no longer covers its wrapped shares.** A liar could spoil those, and rush the copy to the claimant's next seat, which would take the true envelope for a repetition. The desk therefore bundles both. Putting the wrapped shares under the root is circular, since the wrapping must depend on the root.
- **A fetched copy has no share.** The lab showed that at once: a liar that had given a receipt for a bundle which it never stored could not help to open it, after it had reformed and a second operator had stopped. That is two faults among four seats, and a liar could do the same before by spoiling wrapped shares. An operator that does hold a whole envelope now passes on the asker's slip.
- A claimant could choose shares of zeros, which is how a column says "none". Its envelope would have been due and never have opened, so zeros are not good.

A wrong turn: the simulator's adversary overheard each of the 12 hands of a bundle, so its flatterers gave nine receipts for each, and three scripts failed for no fault of the core.
