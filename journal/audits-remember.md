# An audit that remembers

**The problem.** A tester, a model, started all 13 operators again from empty disks with the same keys, and gave one name to a different owner each time. From one home, `ark audit` called all three histories sound. `ark lookup` showed the new owner with no warning, beside the first owner's certificate.
That takes more than four faulty operators, but it is what an auditor is for.

The options were weighed on paper.

| What the home keeps | |
|---|---|
| The whole ledger | The next audit would download only what is new, but the home would grow with the registry. `ark zone serve` does this. |
| **Each shard's last checkpoint** | Chosen. The audit has all the pages anyway, so it makes the proof of consistency itself, and needs no new message. |
| Nothing, and outside witnesses sign checkpoints | It would also catch a view that is shown to one auditor alone, but needs parties that do not exist yet. |

**Evidence** is the two certified checkpoints, and the proof of what root the later one gives to as many pages as the earlier has. Two checkpoints that are far apart show nothing without that.

**A registry that is behind** is the hard case, since a history that has begun again is mostly shorter than the first. Five operators are enough for an audit, and four liars with one laggard could show an old, true checkpoint. So the audit asks again, and demands nine. One of those is an honest signer of what was audited, and has stored the checkpoint before it.
Such a pair convinces nobody else, and `ark verify` says so. The agreed time could show that the shorter history is the later, but that may step back where a roster changes, and evidence must never accuse the honest.

**A rescue** says how many pages it keeps. An audited checkpoint within those must still be extended. Beyond them the audit reports what was given up, and passes, since the offline keys may do that.

**A lookup** follows the hash links back to the home's newest certificate. That costs nothing unless two or more versions have been written elsewhere. It does not note a contradicting record as seen, so `ark watch` reports it too.

`ark zone` got such a memory [later](bugs/zone-keeps-no-memory.md).
