# Proofs for somebody who runs no server

A model that tried the product as an auditor and as a lawyer could not prove who owned a name on a date, could not check cheaply for two histories, and found that a saved certificate stopped verifying after a change of key.

**A dated proof needs no new signature.** Each page of the ledger already bears its checkpoint's time, and any later checkpoint proves the page. So the proof is the page of the version that held, and either the page of the next or a path which shows that there is none yet. It is found by halving the history, at two round trips a step.
A page can have 256 KiB, which is the price of hashing pages whole. A tree within each page would shrink the proof, but would change every stored root.

**An audit that follows keeps a copy.** An auditor with no copy could check each new record against the one before it, but could not check the tree's new root without a path for every changed name, which no server serves. The zone server already had a follower that audits each page once, so the command uses that.
When the copy does not simply lead to what the operators show, the command runs the whole audit, which already tells a fork from a rescue and saves the evidence. That is slow, but rare, and keeps those rules in one place.

**Witnesses see the mirror's signature.** The ledger is an RFC 6962 tree, so the consistency proof is the path of the last old page, with its lowest steps folded. Witnesses verify one Ed25519 key, and not nine of thirteen, so a mirror signs. All mirrors give the log one name, so that one witness can compare them.
The test runs litewitness 0.6.1, which countersigns one history and refuses a second.

**Verifying again.** `ark verify` already looks each name up, so proving a retired certificate again costs it only the history since. It cannot do that for evidence, or for a lookup of a name that had no record.
