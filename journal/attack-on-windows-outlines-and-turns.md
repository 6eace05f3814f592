# An attack on windows, outlines, turns and admission

The attacker was a language model that had written none of this code, and had its source. It found no lost write, wrong answer, early opening or fork. It found one way for an operator to hang, and several for liars to cost time.

## What gave

| What | Shown by | Outcome |
|---|---|---|
| Lookups held the cores that the ledger's writer was waiting for | A damaged image in a real ledger | [Fixed](bugs/lookup-holds-a-core.md) |
| After one liar was caught, one late column put a block in doubt, and the sample of paths settled 32 envelopes in a round trip | 2,048 envelopes took 64 round trips. A draw would have taken minutes | Fixed: such a block asks for all its paths |
| A mob that copied a claim had it pushed out for its owner too | A desk | Fixed: only the source that holds the room is refused |
| While receipts steadily took over 450 ms, a seat kept waiting for a liar's bundle of updates | A desk | Fixed: it waits only until a later bundle of its own has its receipts |
| One spoilt envelope makes seats distrust an honest peer for a minute | A desk | Kept. To spare a bundle that has nine receipts would spare a lure with four empty ones of the liars' |
| A misdealt envelope passes for a standstill | The simulator's rush | [Open](bugs/feigned-standstill.md) |
| A feigned absence restarts a window just after a change of roster | The simulator | [Open](bugs/change-in-a-window.md) |
| A window waits in vain for an operator that has booted, unless somebody vouches for it | The simulator | [A stated limit](../docs/security.md#a-race), since no epoch may end in a window |

## What held

| Part | The attack |
|---|---|
| Spares | A temporary patch sent 60% of batches and proposals again on a connection that keeps no order, for 1,500 seeds of the simulator |
| Pieces and briefs | 1.8 million fuzzed exchanges, in which whatever is accepted must also be fit to pass on. A piece cannot pin a padded buffer, since decoding copies it |
| Outlines and parity | 625 starts after failed steps and power cuts, with old images, old outlines, forged entries and rot. 421 of them used an outline, and each was asked for 1,500 names |
| Batches of signatures | All 64 ways to add points of small order to a key and a nonce, with four forgeries of each, are judged alike alone and in any batch. This was in Go only |
| Work beside the loop | Real processes under the race detector, at a low rate: one round of `arkcheck` with four liars, and 50 s of draws with four operators dead, restarts and a new key |
| Remembered DNS answers | After each of 400 random writes among names that include and point to each other, a gateway answered as one with no memory did |

These were only read: the skipped syncs, `ReplayFrom`, the steps of a resumption, the witness's notes, the rule on cut bundles, the hedges of a draw, the lanes' shares, the ration of rejoins, and the DNS gateway's signer and system calls.
The simulated disk makes a file's creation and truncation durable at once, so no test there can see a skipped sync. The argument is that a file is synced whole before it is renamed, and its directory afterwards.

## Moves that did not earn a place in the gang

Four liars were a client's nearest seats among 13 operators in one process, and it made 400 claims in 40 s. The liars were honest for the first 3 s.

| Move | Claims that took over a second |
|---|---|
| `lure`, for comparison | 8 |
| Serve each claim 1.25 s late | 6 |
| The same, and never say `bundled`, so that no liar bears witness against another | 16 to 24, in three runs |
| Hold three claims in four for 1.9 s, and then refuse them | 3, or 23 without the client's track record |

The client soon left them. Honest claims took 25 ms there, which makes a liar easy to tell, and none of this was tried with real distances.

Two more were thought of and not tried. A silent liar has no measured distance, so it is the first to be asked for copies, and could deliver each just in time. And a seat that refuses a write after its hedge escapes the track record.
