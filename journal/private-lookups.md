# A lookup that is fresh and names nothing

A lookup sent the name's hash to a mirror, and 96 bits of it to every operator. A liar with a list of words could undo that, and claim a free name first.
[The first cure](safe-defaults.md#a-lookup-gave-a-free-name-away) asked for 1,024 made-up hashes. It was not fresh, so scripts did not get it, and at about 650 kB for each name it was no use to a registrar with a list.

## Freshness

A statement speaks only of the prefixes that were asked. All of these were judged on paper, and only the last was built.

| Option | Why not |
|---|---|
| A checkpoint whose agreed time is after the call | It rests on the reader's clock, and took up to 3.6 s in an idle registry. This was `ClaimedByNow`, which is gone. |
| A statement about a short prefix, with a version as its exception | At 20,000 claims a second, each prefix of 12 bits always has about five claims beyond the checkpoint. No answer would ever satisfy it. |
| A statement that lists the names in flight under a short prefix | The mirror cannot know which nine statements the reader needs. A liar lists half of its guesses, sees whether the reader asks again, and so finds the name by halving. It also changes what is signed. |
| A signed field with the number of the checkpoint that the fold is filling | That is always one ahead, so an idle registry would make every reader wait for seconds. Saved lookups would need a second layout. |
| **An exception for a reserved prefix, the horizon** | |

The horizon's exception is the checkpoint that the operator's last endorsed first version goes into. The fold knows that number when it draws, and first versions are never endorsed ahead of the fold.
Every reader asks the same thing, so the question tells nothing. No layout changes, and the client's hedging, the mirror's gathering and the lab's liars all work on it as on any name.
An idle registry answers at once, and a busy one at its next checkpoint.

The argument is the old one. A saved claim has five honest endorsers, and any nine statements include one of them. Its horizon is a checkpoint that holds the claim, and names are never removed.
A restarted operator reads its endorsements from its log, which does not say their checkpoints. It gives an unreachable horizon until it has drawn them again. To store the number would have changed the log's format for a few seconds' gain.

## What is fetched

The reader takes all the leaves of a branch with 128 to 256 names: the same crowd as before, in 65 bytes a name. A list shares its branches, so it never takes more than the whole tree.
A filter of all names would be 30 times smaller and tell nothing, but nobody certifies one, so a mirror could call a taken name free.

On loopback, in an idle registry of 250,000 names, `ark available` took 0.02 s for one free name, 0.17 to 0.24 s for 10,000, and 0.37 to 0.44 s for 100,000, in three runs each.
Among 40 million, 100,000 names would take about 0.8 GB by calculation.

An attacker can fill one branch with 2¹² hashes for each name. A fixed limit would then have let it stop the default lookup of a victim, so a large branch comes in parts.
One server must send all the parts, and another is asked if it is slow. Otherwise a liar could send one true leaf at a time, and always be the quickest.

The first look takes any checkpoint, so that a name which is claimed waits for no horizon. The page's test found the cost of that, once the lab's liars answered with checkpoint 0: in an outage the page had no answer where it had shown a stale one.
A client now refuses a checkpoint well below the newest that it has seen. One that starts during an outage has seen none, and a liar can still do this to it.

## What still leaks

- The first bits of the hash: 12 among a million names, 18 among 40 million. A liar with a million guesses has about 250 or 4 left. A larger crowd costs bytes in proportion, on every lookup from the command line.
- A released name. Its leaf does not show that it is free, so it is looked up in the open. The reader could demand every record of the branch, at five times the bytes. But released names are public and few, so a liar could claim all those of any branch that is asked for. The Go client has since come to [hide it among its neighbours](bugs/released-name-leaks.md) all the same.
- The libraries' `Lookup`, DNS, RDAP and the HTTP API's lookups. They serve names that are in use, where fifteen times the bytes would be the whole cost.

## The feed of changes

The feed is the ledger's own pages, which mirrors already serve with proofs. It needed no message. Its cursor is the number and the root of the pages read, so it holds at any server, and shows when a rescue has given some up.
The horizon is never below an operator's last checkpoint with records, so a mirror cannot hide the end of the feed either.

A filter at the mirror would be smaller, but would show the watched names, and nothing could prove it complete. The slots alone, which each checkpoint hashes, would be a seventh of the bytes. But no server keeps old checkpoints, and the reader would have to fetch the records that it cares for by name.
In a landrush the feed is 6 MB/s. So `ark watch` goes back to lookups for any pass in which the feed has more than 4,096 records and four for each of its names.
