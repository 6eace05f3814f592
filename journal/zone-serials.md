# The zone's serial, and a primary that is cut off

**The problems**, all known from reading. The serial followed the primary's clock and a file, so a secondary could have only one primary, and a lost disk with a clock set back left it on an old zone.
A primary that reached no operator went on answering, and each answer renewed its secondaries' copies, for ever. One operator's checkpoint was enough to count as reaching the registry.

## The serial

| Option | Why not, or why |
|---|---|
| The sum of the checkpoints' numbers, as in the file of `ark zone` | An idle shard makes a checkpoint every 5 s, so two primaries would give one zone different serials, or every secondary would transfer nothing every 5 s. No ledger keeps the pages of an old number. |
| The sum of the pages | Chosen. It changes exactly when the zone can. With one shard it says which pages a secondary has, so any primary can send an increment, also after a restart. |
| That, with bits of a hash below it | Eight bits make the serial run 256 times as fast, and leave no room for a rescue's leap. |

Pages can go back, at a rescue or when a change of roster shows up a forged copy. So each rescue adds 2^27, and each version of the roster 2^20. A forged copy that is longer than the true one by over a million pages, or claims a longer chain of rosters,
keeps its secondaries until they expire.

The first offset was 2^31, to pass the clock's serials. That is *behind* the small serial of an exported file, by RFC 1982, so a server that had loaded the file would not have followed. The offset is 2,000,000,000, which passes both until 2033.

**With several shards the sum is ambiguous.** Two primaries that look at slightly different moments can see 5 and 3 pages, and 4 and 4. A primary that knew only its own editions would send the whole zone whenever a secondary changed sides,
and the tag at the apex catches a wrong increment only after NSD has applied it. An IXFR request carries the secondary's SOA record, and BIND 9.18, NSD 4.6 and Knot 3.2 all send it whole. So its host field holds the last 15 bits of each shard's count.
The serial checks them. A secondary that is ahead in any shard is told that it is up to date. A program that sends only a serial gets increments from the primary's own editions, as before.

**The price.** Another `--ns` no longer changes the serial, so it waits for the registry's next write. A local offset would have cured that, and made the serials differ again.

## A wrong guess about BIND

With two primaries listed and one of them down, BIND missed the last change in five of six runs of two tests. It asks the dead primary after a transfer, and then drops a NOTIFY that it had acknowledged and queued meanwhile.
Only its timer, minutes later, would have brought the change. The primary now repeats an acknowledged NOTIFY five times, over a minute. Six runs of six then passed.

## Cut off

Rising checkpoint numbers are no sign of life, since one liar can show old checkpoints slowly. A fresh lookup proves only its own name. So each look needs nine operators, as the first always did, and five minutes without such a look end the service.
The SOA record's expiry went from a week to a day. An hour would turn one evening's outage of a lone primary into an outage of all of `.ark`.

## Name servers inside .ark

They were refused because their owner could make the zone unloadable. That holds for a file in BIND, so `ark zone` checks the address. All three secondaries take a transfer without it, so a primary checks at its start, and afterwards only warns.
