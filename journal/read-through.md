# Reading the code as a newcomer

A review of 05ae98e found the code hard to follow: effects hidden in conditions, comments like riddles, and words with several meanings. So someone who had
written none of it read it, from b3d01ec on.

**Read in full:** all the Go that is not a test, except `internal/core`, `internal/server/operator` and `experiments`, which were **not read**. Nor were the tests, the JavaScript, the Python or the model.

## What was wrong

Each has a test that fails without its fix.

| Where | What |
|---|---|
| `zone`, `/v1/advice` | Finding an entry's lines was quadratic. An anonymous post of 4 kB cost a mirror 198 ms of processor, and now costs 0.6 (single runs, on a shared machine) |
| `zone` | Importing a zone with an OPT record panicked |
| `httpapi` | A caller that hung up during its write was fined as a forger |
| `ledger` | Warming the tree read its hashes while a rebuild wrote them. The test shows that only under the race detector |
| the lab | Two lies had fallen behind the record's layout. The garbage with a bad name, and the forged page with a liar's key in it, had both been merely malformed since ed72262 |

## What changed, and does the same

- A script over the syntax tree listed every `if` whose header calls or assigns. Effects now stand on a line of their own, except in the usual `if err := f(); err != nil` and its like.
- Words that had a second meaning lost it: *lane*, *entry* and *claim* in `mirror`, *agenda* and *fresh* in `client`, *window* in `relay`, and others. [The list of words](../ARCHITECTURE.md#glossary) has the field's own beside each.
- `codec` became public, since 32 public methods take its type. No public signature now has an internal one.
- Comments were made plain, a few long functions in `cli` were split, and what `deadcode` found was deleted.

## What was left

- *Proof* means 9 votes among operators, and keeps its everyday sense in `client` and the commands. *Draft* is a checkpoint's body, and in the commands an unsigned record.
- Random draws in the simulator's conditions, and reads in those of `arkcheck`'s parser.

And three things that were seen by reading, and neither tried nor mended:

- A request over HTTP for history with an invented digest is retried for 5 s, in one of a mirror's 256 places for such requests. An address may hold 32, so eight can make everyone's history wait. Lookups do not use those places.
- The benchmark's clients wrap their connections, to count them, in a way that hides the socket. So they never choose or restart BBR, as [real clients do](links.md).
- `files.Create` makes a file by a hard link, which a FAT-formatted stick will refuse.
