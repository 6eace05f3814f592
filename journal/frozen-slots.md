# A rescue loses a write only with every honest signer's disk

[A rescue now replays proofs](rescue-by-replay.md), and freezes nothing. It still waits for every party, as decided here.

**The problem.** A reading of the threat model found three ways in which [a rescue](rescue.md) lost a saved write although an honest signer of it still had its disk.

1. Nine surveys were enough, so the four parties that were left out could hold the only copies.
2. If one honest survey said that a record had won, and the liars' said that a rival had, the slot was listed and given up. Its name was then out, and went to the quickest thief.
3. A copy of the ledger whose checkpoint could not be read might be from before an earlier rescue, and bring back what that one had given up.

Writing the cure showed a fourth. A record with five early endorsers outranked one that a single honest fold had taken, though the fold's may be the saved one.

None of the options below was measured. They are arguments.

## Waiting

The plan needs a survey from every party, and from a key that has just been replaced, unless the signers name it with `--lost`. Four silent liars therefore cost four flags, and cannot block a rescue. The declaration is not signed for, since each signer makes its own plan.

## Freezing

Nothing in the surveys can settle the second case, so the slot must wait for the certificate, which only the owner has.

| Where to keep what is frozen | Verdict |
|---|---|
| In the `Rescue` that the offline keys sign | Three verifiers would change, for something that no reader needs |
| In the fold's state | It would be stored at every checkpoint for ever, and a second rescue from a mirror's ledger would not have it |
| A claim of the name by the offline keys, to be transferred later | The saved record would still be lost, each return would take a ceremony, and updates could not be covered |
| Nowhere: refuse the plan until every certificate is in | Liars can invent a contest that has no certificate |
| **Marker records in the restart** | Pages bring them to every operator, a second rescue inherits them, and a check is a lookup in the tree |

A marker needs a name that any reader can parse and that nobody can claim. Labels that begin with `xn--` and are no valid Punycode are just that, since the tables are consulted only at a claim. The price is some odd names in the ledger, and one exception in the audit.

**Thawing** needs no rule of the fold. An update is due only with nine good marks, so it is enough that an operator marks a frozen record good only after it has seen the certificate. The record then travels as an update, even if it is a claim. Only the refusal of sealed claims must be the same everywhere.

**How much to freeze.** A contested slot may have had no saved record, and then no certificate ever comes. For a free name that is no worse than the liars claiming it, which they could do anyway. For an owner who had signed two updates it would be the loss of the name.
At first the whole slot was frozen only if the name may have changed hands. Otherwise just the known records were, and the owner could sign another. That [lost a saved update](bugs/frozen-update-lost.md) in the second case, and [blocked the name](bugs/frozen-for-good.md) in the first.
The whole slot is now always frozen, and those who could lose a write there can give it up.

| How a slot thaws with no certificate | Verdict |
|---|---|
| After a time | It would lose the write of any owner who is slow |
| If too few logs can have endorsed the record | Five lost disks and four liars are nine, so no count rules out a record that one survey endorses |
| By a record that names the rescue | A new format of record for four verifiers, and the seller alone could undo a sale |
| By signed waivers in a Restore | A new message, a file to pass between the owners, and a command to sign it |
| **By releasing a marker that the rescue has given to each of them** | No new message or command. It is durable, it works for owners with several keys, and nobody signs it by accident before the rescue |

The first design keyed a marker by the slot alone. A thief's own later versions would then have frozen the true owner's, so the key has the record before too.

## Pages

Every restart has a marker of its own, the *stamp*. A copy that has it in the right place has been through that rescue, whatever has become of its checkpoint. A label in a file of its own was the other option, but files get mixed, and pages that were fetched ahead could have outlived it.
If the stamp is damaged, or the rescue is older than stamps, the copy counts only by its checkpoint, and is otherwise listed as passed over.

## What is left

- A recipient who keeps its stake keeps the name from its seller, as it would have if the transfer had been saved. A contested claim has no stakes, since one of its holders would be the liar.
- A certificate needs five signers that are still seated, since retired keys can forge any other.
- Versions come back in order. A buyer whose seller withholds the frozen version before keeps the name from everyone, but needs that record to get it. A `Certified` of that record with the buyer's as `later` would do, and no command builds one.
- [The model](../spec/rescue) and two scenarios of the simulator have stakes and debts, but no random seed has a real rescue. The other tests are in `internal/server/rescue`, on in-process operators.

## A write that was called given up

Under load, `ark renew` once said that a frozen version had been given up. A seat keeps what it has thawed only for its term, so one whose epoch has just ended refuses the record as frozen, and the client took that for final. It now shows the certificate again. That this was the cause of that one run is inferred: the run was not reproduced, but the refusal alone gives the same message.
