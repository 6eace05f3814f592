# Modelling the protocol

**The problem.** The third core has a log of its own, and certifies updates ahead of that log. Its design had been modelled without the log and without restarts, and before there was any code.
The models in `spec/` were of the second core, and so proved nothing about what runs. [spec/README.md](../spec/README.md) has the new models' bounds and results.
They were written from section 10 of the protocol and from `internal/core`, by a reader who had written neither.

## Go, and not Spin

We did not write the models twice to compare the tools. The reasons were these:

- The design's model was in Go already, and checked progress, which our Promela never did. The check is that from every state, the steps which the honest owe can reach a goal. It is one walk backwards over the graph.
  Ten of the rules break nothing but progress, and the bugs that we find in the code are mostly stalls.
- Sorting the operators makes one state of up to 24. Spin has no such reduction built in.
- A contributor needs no second language, and `make model` needs neither Spin nor a C compiler.

The price is a search of our own to trust, of under 200 lines. It compares whole states, so no collision of hashes can hide one. It replays each trace without any reduction, so a break that it reports is real.
A reduction that was wrong could still hide a break. Against that there are the 65 removed rules, each of which the reduced search must catch.

## Making the log fit

Every block that could be proposed is laid out beforehand as a tree, so a state is a few sets of bits. Votes are dropped once their block has a quorum, or once everyone has left their view.
That took two views and two heights from 737,856 states to 26,308. (Both figures are with the rule on a lock's view removed, which changes nothing else there.)

Three views and three heights did not fit: we stopped the search at 18 GiB. One rule needs that size, namely that a lock of a later view outranks a higher one of an earlier view. Its attack has a lock
two blocks high from view 0, a decision at height 1 in view 1, and a block at height 3 in view 2. No leader in it has to propose two children of one block, and without those twins the world has 3,178,187 states.

The model has no state for what an operator knows to be decided. In the code, an operator moves its tip to a decided block at once, and a restart can move it back. The model makes that move only together with
the next prepare, from any decided block that the rule allows, which covers both.

## What they found

**No hole in the rules as they are built.** Three things that the code does, and that safety needs, were not in the protocol's text when the models were written:

1. Marks must be kept until their slot is in the operator's *ledger*. The design's model dropped them once the slot was settled. But a restart takes the fold back to the last checkpoint, so the slot is open again,
   and the operator could then endorse a rival of the record that it had helped to win. That gives two owners in nine steps.
2. An operator must remember through a restart that it has said `done`, since it may not yet have folded the request again. Otherwise it completes an early certificate that the epoch's last checkpoint lacks.
3. It must remember its view, as well as its lock and its last block. Otherwise it votes to commit in a view that it has left.

A test of the client had already found that a leader which sends a block before it is durable stalls its own view after a power cut. The model finds that stall too, when the cure is removed.

Going on from a decided block is needed under an honest leader too, and not only after a fork. The liar helps two operators to decide a block, and falls silent. The leader no longer offers that block, so the third could never prepare the next.

## Three rules that broke nothing

At first three removals broke nothing. A second reader compared each with the code, and in each the model had removed less than the rule.

- **Marks are dropped in a new epoch.** We had thought that an old mark only makes its operator more careful. But the code decides a first once, and repeats it in every later receipt, while the model decided it afresh each time.
  The model now repeats it, which adds no state while the rule is kept. Without the rule, an ousted liar and a coerced operator complete an early certificate for A after the epoch has ended without it. Two honest operators mark C first
  on the strength of that, and carry those firsts into the new epoch, where C is certified though A never will be. It takes 17 steps, and the rule is needed.
- **An operator endorses early only what it has marked good itself.** The code checks twice that a slot is not settled, when it marks and when it endorses, and the model had made one rule of the two. Apart, they show that it is the second check which is spare, and that it hid the need for this rule.
- **A leave's lock is of an earlier view.** The tree had no block whose parent is of a later view, so half of what this rule forbids could not happen even without it. With such blocks it still breaks nothing, and [the README](../spec/README.md#the-rules) says why.

With both spare conditions taken out of the code, the simulator's scenarios and seeds 1 to 2,000 passed, and so did the core's own tests, but for the one that states the second check.

## Seven operators

Sorting the operators is not enough at seven. Two views and two heights, which are 26,308 states at four, were given up at 25 million. Only the smallest worlds can be searched in full, so the rest get random walks.
Each walk draws a weight for every operator, kind of step and record or block, and keeps those throughout, so that some walks have a laggard and some never change view. We judged the walks as we judge the search, by whether they catch each removed rule, and they catch all.

## Wrong guesses

- *A removal that breaks something has shown what its rule is for.* Two of ours broke for the wrong reason. Forgetting the view also forgot the last block prepared, and a wiped operator that was allowed to mark was also allowed to sign statements.
  Only the traces showed it. Each now removes one rule alone, so read the trace of any case that you add.
- *Restarts would cost little.* They make ten times the states with two rivals. With a chain of A, B and C we stopped the search at 19 GiB.

## The second core's models

What follows is history. These models were in Promela, and are in `spec/` at 5eebe36. They had 74 cases, and checked safety only.

### Two ways to recover

| | Adopted lock and nil rounds | Barrier |
|---|---|---|
| A peer's answer | a lock, proof and round for every open slot | one checkpoint |
| States (2 records, 3 rounds) | 14,418,482 | 6,205,662 |
| Two certificates | never | never |
| Mutations that break it | 3 of 3 | 4 of 4 |

Both are safe at n = 4 with a liar besides. The barrier waits for a checkpoint, but its answer has a fixed size, and it
serves a roster change unaltered. The other was only ever modelled.

### What the design had left out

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

### Wrong guesses

- *Voting twice gives two certificates.* It does not, alone (2 records, 3 rounds: 980,476 states, no violation). It gives
  two proofs in a round, but an operator endorses once a round and unlocks only on a strictly later proof. So that
  mutation is caught by "one proof a round", and gives two certificates only together with endorsing twice. A test of the
  code that looks only for two certificates will miss it.
- *The plain model would fit.* Five searches ran out of 900 MiB, at 11 to 14 million states. Introducing records in order
  and dropping signatures that can no longer count took 3 records in 3 rounds from 3,459,439 states to 216,131. Keeping
  one statement and trying each other beside it, with completed certificates merged, took `read WIPE` from over 13 million to under 200,000.

Progress is not modelled: a stall would not show here.

## After the bugs of d98578b

The models had held while the code forked, because they assumed what the code got wrong: that an operator remembers what binds it, and that a reader knows the newest roster. Two more models now check those assumptions.
`frames` has one operator's write-ahead log, and `epochs` has starts, grants and handovers. They are apart from `names`, whose largest worlds already take gigabytes.

They were written from the fixed code, so they found no new bug. With its fix taken out, each of [revived-mark](bugs/revived-mark.md), [last-frame-of-a-term](bugs/last-frame-of-a-term.md), [outgoing-operator](bugs/outgoing-operator.md) and [key-seated-again](bugs/key-seated-again.md) is found in seconds.
A first draft let a second operator be rolled back as soon as the first had been granted, and lost an update in 17 steps: both voted in the old epoch, which two of three peers had yet to leave. That is two faults among four operators, as the threat model counts them.
