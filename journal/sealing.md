# Sealing: hiding a claim with a cipher, and not with a wait

## The problem

Whoever reads a claim before it has won can claim the same name. The second core gave the claimant a head start: it sent a [notice](notices.md), waited, and only then showed the name.
That rested on timers, so liars who delayed one of a client's links by 250 ms stole all of its claims, and each cure under load [needed another](theft-under-load.md).

The remedy is Reiter and Birman's secure causal broadcast: encrypt the claim so that it takes five operators to read it, and let honest operators help only once its place in the log is fixed.
This page is about the cipher. It has to cost little at 20,000 claims a second, run in a browser, and survive a change of roster. [The protocol](../docs/protocol.md#sealing) has the bytes.

## Which cipher

These were weighed on paper. Only the last was built.

| Option | Why, or why not |
|---|---|
| Send a hash, and reveal the claim once the hash is ordered | The claimant makes two trips and must stay online. The fold must wait for reveals that may never come, which brings a timer back. |
| Threshold encryption to one public key, such as Shoup and Gennaro's | Envelopes are small. But the operators must make that key together, and again at each change of roster. Each share needs a proof, so an operator does tens of operations on the curve for each claim. |
| **The claimant splits the key, and wraps a share for each operator** | Chosen. There is no ceremony, a share is checked with one hash, and WebCrypto has all the parts. The price is 48 bytes for each seat: a typical claim of 248 bytes travels in 984. |

With a key that the claimant splits, the claimant can cheat, and so can whoever carries the envelope. Each of these rules stops one way of doing so.

| Rule | Without it |
|---|---|
| An operator gives a good receipt only if its own share matches its commitment | An envelope that nobody can open could be ordered, and the fold would wait for ever. Nine good receipts mean that five honest operators hold good shares. |
| Opening works out all 13 shares, and checks every commitment | A claimant could deal shares that are no codeword. Operators who used different fives would read different claims. |
| The wrapping depends on the registry, the shard, the roster, the commitments and the body | A liar could put a victim's wrapped shares around another body, or take them to a faster shard. Opening that copy would publish the key while the claim still had no place. |
| A share that is bad is never revealed | Its bytes would be the pad of the true share, in a copy whose wrapped shares a liar had chosen. |
| An envelope is known by a digest of every byte, and not by its id | A liar can spoil the wrapped shares and keep the id. A seat that took that copy for the original would never send the original on. |
| The body is padded as if the label had 63 characters | Its length would say that a short name is wanted, and there are few of those. |
| An envelope with several signatures has 1,000 bytes for each | A lane could make operators check eight signatures for the price of one. |

## What it costs

All figures are for 13 seats and 130 bytes of data, on one core of an AMD EPYC that was busy with other work. `go test ./seal -bench .` gives the first table.

| | Time | Allocations |
|---|--:|--:|
| A claimant draws a point, which is 14 multiplications on the curve | 350 to 360 µs | 3 |
| It seals one claim | 7 µs | 6 |
| An operator unwraps its share, for a point that it has seen | 0.9 µs, and three cores do 2.9 times as many | 0 |
| The same for a new point | 25 to 26 µs | 1 |
| It checks five shares, and opens the envelope | 4 µs | 10 |

At 20,000 claims a second, a quarter of them with a new point, that adds up to 0.22 of a core. If every point is new it is 0.6, which is what an attacker can bring about, and so what the lanes' rates must allow for.

**X25519** is most of that, so we timed three libraries, three times each. CIRCL took 26 µs, curve25519-voi 33 to 34, and the standard library 34 to 40. We use CIRCL, which needs no cgo.
The tests seal with the standard library too, and compare the bytes.

**The cache of shared secrets** is an array of 65,536 atomic pointers, in which each point has one slot and evicts whatever was there. It needs no lock, and no list of what is oldest.
With 5,000 new points a second, a claimant that stays is evicted about every 13 s, which costs one key exchange. Two that stay and share a slot evict each other, so they cost as much as new ones.

**The Reed-Solomon code** is written out, in under 70 lines. The prototype used klauspost/reedsolomon, whose default code is the same one, byte for byte. To work out eight shares from five, ours takes 0.7 to 0.8 µs.
The library takes 0.9 to 1.0 µs for one envelope, but only 1.1 to 1.3 µs for 256 that were opened by the same five seats. So it is far faster in bulk, and would save 1.6% of a core.
We gave that up because every client links this package, and because ours needs no grouping of envelopes and looks up no table by a secret byte.

## How it is checked

The tests open envelopes with every possible choice of f+1 shares, for 4 to 16 seats, and change each byte of an envelope in turn. One seals by following the protocol's text step by step.
[seal-vectors.json](../docs/seal-vectors.json) is for other implementations. We took 17 rules out of the code by hand, one at a time, and a test failed each time.
One fuzz target sends any bytes, and another plays a claimant who wraps correctly but chooses its shares and body. They have run for 15 s each, 780,000 and 86,000 inputs, and found nothing.
From the outside, `arkcheck` claims names that cannot be guessed while it cuts the network, and fails if a stranger gets one.
Its usual liars do not try to open envelopes, so we ran it twice with liars that pool their shares (the lab's `steal:peek`). Four of them got none of 181 names, and five got 13 of 29.

No cryptographer has reviewed the construction, and it has no proof.

## What it does not hide

- An envelope shows its shard, and the length of its data to within 32 bytes. Data that spells the name out therefore hints at the name's length. A claim of a released name is 32 bytes longer than a first claim.
- Envelopes with one point have one sender. Once one of them is opened, its owner's key may say who that is.
- There is no forward secrecy, but an envelope needs to stay secret only until it is ordered. One that never was can be read by whoever later gets five sealing keys of its roster.
