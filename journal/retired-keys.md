# A certificate with a retired key does not verify

**The problem.** The first design kept old certificates valid for ever, and protected readers by refusing *statements* of
an old roster. Reading the verifier as an attacker showed that this protects nothing. A statement only sets a floor: "at
least this checkpoint, at least this version". Once five seats have changed hands, their five old keys and four liars are
a quorum of the old roster. They can certify an invented checkpoint with a high number, or an invented next version of any
name, and nine honest, current statements are satisfied by it. A reader that knew the newest roster would have called it
fresh. Nothing had to race, and no honest operator had to be wrong.

**Options.**

| | Stops the forgery | Cost |
|---|---|---|
| Refuse old statements only (9fe99a2) | no | none |
| A fresh answer's certificates need 5 signers still seated (0a3a774) | for fresh reads only; and one honest endorsement does not show that a record was decided | an idle shard is unreadable after five changes, until its next write |
| No quorum verifies with even one retired key (f02c5f5) | yes, for saved certificates and catching up too | operators make a checkpoint after each change, and honour the old quorums briefly; a saved certificate can go out of date |

We kept the last. Evidence is exempt, since it accuses only the key that signed it. The two forgeries are in
`docs/vectors.json`, as "invented by 5 retired keys and 4 liars".

**A slip on the way.** "Retired" promises that all else is in order, but `Certified` returned it before checking the path.
Any record beside a real old checkpoint was reported as merely out of date. It is now invalid, and has a vector too.

**What remains.** A reader that starts from the genesis file, and is never shown the changes, can be fooled. We first wrote
that it takes five old keys. A review of 05ae98e showed in the simulator that one is enough: 4 honest operators that were cut off before the
change sign for the old roster as readily as stolen keys do.
