# One message pinned a new reader to an old roster for good

**Found by** the review of d98578b, in its third look at safety.

**How it showed.** A reader that heard first from a liar refused every true change afterwards, and believed retired keys.

**The cause.** A verifier kept whichever change it was shown first. A record's digest covers its signatures, so one offline key can make a rival of any change, and retired operators' keys can certify it.

**The fix.** A lone ordinary change yields to a rival that is longer or is a rescue, since honest offline keys sign nothing that follows a false one. It is one rule in Go, JavaScript, the page and Python: [Retired keys](../../docs/protocol.md#retired-keys).
Servers and the HTTP API send the change before their news too. No format changes, so every registry upgrades.

**Tests.** The vectors of type `hearsay`, `TestARivalOfAChangeDoesNotHideTheLaterOnes`, `TestASignatureIsNotRememberedForARosterThatHasBeenGivenUp`, and `js/test/remember.test.js`.

**The cost.** The roster of a version can come to be another, so nothing may be cached by version.

**Tried against it.** The first cure demanded the same content. A draft that was signed and then dropped got round it, and so did a change that was certified just before a rescue.
Naming a roster by its content would have missed those two as well. Once the content could differ, remembered signatures let a retired key pass for the newcomer's, so the key is now part of what is remembered.

**A second reader** held the three verifiers against each other. Go took a rival that was followed by another rival of the same version for a firm branch, where JavaScript and Python did not. Go now agrees with them, and a vector shows it.
All three then judged 1,754 further cases: 500 random sequences of true and forged lists, 300 mixed files, and published proofs under each of nine rosters. They accepted the same ones, and differed only in which of several faults they named.

**A later attack** ran 700 random mixes of true changes, forged branches and rescues through the Go, JavaScript and Python verifiers. All three agreed. In Go, each ended on the true chain or at a fork once it had the true list, and recalled the same state. It found [padded-change](padded-change.md) by reading.

**What is left.** A reader is deceived until an honest server reaches it, which [cannot be helped](../../docs/security.md#retired-keys). Longer forgeries are [grafted-rescue](grafted-rescue.md).
