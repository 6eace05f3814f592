# Modelling the protocol

**The problem.** Recovery by barrier, roster change and lookups had been argued on paper only. `spec/` checks them
exhaustively; its README has the bounds and the state counts.

## Two ways to recover

| | Adopted lock and nil rounds | Barrier |
|---|---|---|
| A peer's answer | a lock, proof and round for every open slot | one checkpoint |
| States (2 records, 3 rounds) | 14,418,482 | 6,205,662 |
| Two certificates | never | never |
| Mutations that break it | 3 of 3 | 4 of 4 |

Both are safe at n = 4 with a liar besides. The barrier waits for a checkpoint, but its answer has a fixed size, and it
serves a roster change unaltered. The other stays in `spec/adopt.h`.

## What the design had left out

Each was found by attacking the design on paper, and is now a mutation that the checker breaks.

1. **The barrier's answers must pass the incarnation rule themselves** (`wipes UNCHECKED_ANSWERS`). B answers A's
   announcement, is wiped, and recovers from peers that have not heard A yet. If A still counts B's answer, A's
   forgotten vote makes a valid proof beside B's new one. At n = 4 recoveries cannot overlap, so this needed n = 7.
2. **Old rosters' certificates cannot stay valid for ever** (`slot ROSTER OLD_CERTIFICATES_LAST`). A losing record may be
   one endorsement short of a certificate, and a retired key can add it years later. Once a slot is in a checkpoint,
   the checkpoint must rule.
3. **Exceptions cannot be only what the operator remembers endorsing** (`read WIPE EXCEPT_ONLY_ENDORSED`). After a wipe it
   remembers nothing, so a mirror that names an old checkpoint gets a stale record accepted. They must include whatever
   the operator's later checkpoints list.

## Wrong guesses

- *Voting twice gives two certificates.* It does not, alone (2 records, 3 rounds: 980,476 states, no violation). It gives
  two proofs in a round, but an operator endorses once a round and unlocks only on a strictly later proof. So that
  mutation is caught by "one proof a round", and gives two certificates only together with endorsing twice. A test of the
  code that looks only for two certificates will miss it.
- *The plain model would fit.* Five searches ran out of 900 MiB, at 11 to 14 million states. Introducing records in order
  and dropping signatures that can no longer count took 3 records in 3 rounds from 3,459,439 states to 216,131. Keeping
  one statement and trying each other beside it, with completed certificates merged, took `read WIPE` from over 13 million to under 200,000.

Progress is not modelled: a stall would not show here.
