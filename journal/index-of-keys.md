# An index of names by key

**The problem.** A key that had received 10,501 names was told "No name is known to be yours here" on a new machine, and the page showed no list in a new browser. Where the home directory
did know the names, `ark list` took 49 s for 100,000, which the library looked up in 3.1 s: it kept 64 lookups under way, and gathered keys in quadratic time.

## A hint, and not a proof

| Option | Why not, or why |
|---|---|
| A second certified tree, of keys | It would prove a list whole. But every operator would update it for every write, in memory, and every checkpoint and verifier would change. |
| A scan of the ledger for each request | It needs no store, and reads gigabytes for one request. |
| A map in the mirror's memory | It adds gigabytes at 40 million names, and minutes to each start. |
| **An index on disk at standalone mirrors** | Operators do nothing. The reader looks up each name, so a mirror can omit a name and cannot invent one. |

Only the last was built. Names cost about 16 bytes on the wire and their proofs about a kilobyte, so the reader takes the union of three mirrors' lists, and proves each name once.
It does not stop waiting when the first list is whole, since a liar's empty list would always be first. So a mirror that is silent costs a few seconds.

## Junk

Anybody can give a name to any key. A key therefore has two lists, of the names that it has signed for and of those that it was merely given, and each is a range of its own in the store. A million gifts add nothing to
the cost of the first. The reader takes 100,000 of the second by default, and says when there are more.

"Signed for" could have meant "signed the newest version", which needs no history to prove. But then one owner's update of a joint name would drop it among the other owner's junk. So it means any version since the key became an owner.
The reader checks the newest signature itself, and reads up to four pages of history only where a mirror says "signed" and the newest version does not show it. The page checks only the newest, and says "last signed by another key".

A mirror is dropped once its wrong names outnumber its right ones by 10,000. Its names must rise strictly, so it cannot repeat true ones for ever.

## The store

Keys arrive in random order, so a B-tree such as bbolt's would rewrite about one page of 4 KiB for each claim, or 80 MB a second in a landrush. That is arithmetic: bbolt was not measured.
Pebble is a log-structured store in pure Go. An entry is a list's byte, the key and the name, with no value, and a record is applied without reading the store. Its price is some 18 further modules, and a larger program. No verifier imports it.

- **It has no write-ahead log**, since the ledger is one. Each page's entries go in one batch with a mark: the number of pages read, and their Merkle root. A kill loses a minute's work at most.
- **The mark's root is checked against the ledger** before each page and each answer. A rescue, a forged ledger that is given up, and a ledger restored from an older disk are then one case: the index is deleted and built again.
  Undoing only the last pages would be quicker, but those pages are gone, and the event is rare.
- **Every failure of the store is handled in the same way**, after a pause that doubles. Pebble's logger ends the process on some errors, and a write that it stalls cannot be called off, so both are replaced.
- **It is opened and built beside the mirror**, by one goroutine and one compaction. Until it has caught up, requests for names are refused as not ready, and lookups are served as ever.

## Measurements

These had 14 to 22 cores of an AMD EPYC, with a load average of 160 to 360 from other work. So the processor's time is the figure to trust. In the benchmarks every name has 16 random bytes and a key of its own, which compresses worst.

| Benchmark, one run each | Names | Names a second | Processor for each | Disk for each |
|---|---|---|---|---|
| `BenchmarkBuild`, from a ledger on disk | 2 million | 209,000 | 4.2 µs | 52 bytes |
| `BenchmarkStore`, with the making of the records | 40 million | 60,000 | 15 µs | 51 bytes |

So 20,000 claims a second take from a tenth to a third of a core, and 40 million names take 2 GB. The second run had 59 MB of memory when it was looked at, halfway through. With 110,000 similar names under three keys, a name took 10 bytes.

`ark list --key` in an empty home, against `ark dev` with three mirrors on loopback, three runs each unless it says otherwise. The names were first versions; each later version costs one more signature check.

| Names | Time | The command's processor time |
|---|---|---|
| 1 | 0.03 to 0.04 s | 0.03 s |
| 10,000 | 0.45 to 0.67 s | 0.3 to 0.6 s |
| 100,000, at a load of 280 | 6.9 to 13.3 s | 3.3 to 3.5 s |
| 100,000, at a load of 210, four runs | 4.0 to 7.1 s | 2.9 to 3.3 s, and 1.1 to 1.6 s at the mirrors |
| 100,000, at a load of 160, one run | 2.5 s | 1.9 s |
| 100,000 that the home knows, without `--key`, at a load of 160 | 5.3 to 11.3 s | 5.0 to 6.6 s |

The last took 11 s of the processor until each key was parsed only once. Much of what is left goes to opening each name's files.

By hand: a mirror whose index had been deleted, and one whose tables had been overwritten, each gave a whole list at the first request. With two of three mirrors killed during a listing, it still had all 100,000 names.
On a disk of 2 MB the index warned, deleted itself and tried again, and stopped when it was told to.

Not measured: world-wide delays, the effect of a rebuild on a mirror's lookups, and a million gifts to one key.
