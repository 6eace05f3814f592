# When a file goes to the archive

**The problem.** A file of pages moved only once a base covered it. So every path without a base needed the whole history on the data disk: a rescue, a newcomer with too few offers, an operator that had been down for long, and a disk too full for a base. Testers showed [the first](bugs/rescue-overfills-the-data-disks.md) and [the last](bugs/archive-cannot-relieve-a-full-disk.md) on real processes.

## Options

| | |
|---|---|
| Put a base's root into the rescue's plan | It mends only the rescue, changes what the parties sign, and needs a base at the plan's very checkpoint. Not built |
| Write a long download straight to the archive | The last file would lie there, and checkpoints are appended to it. Not built |
| Take the archive's files as the log, unchecked, as a catch-up resumes | It saves the download. But a start would read them all before it asks for a base, and one false file sets all aside. Not built |
| **Move the oldest file whenever the data disk is short of room** | Chosen. One rule serves every path, and the background work and the downloads call the same function |

## Details that mattered

- **A segment can be larger than the disk.** The tester's whole history was one file. So the last file is ended once it has taken more room than it leaves, but not below 1 MiB. Servers never had to cut at the same places.
- **A download waits for the archive, but only for as much room as it has itself taken.** With a fixed threshold, an operator that was one checkpoint behind on a cramped disk would have waited for a hung archive.
- **The archive may have the history already.** To set its files aside as damaged would double its size. They are renamed, and removed once the log has the same bytes.
- **The lock that a rescue takes to cut pages off** is enough for all work on the archive. Checkpoints do not take it.

## What it costs

Votes read from the archive until the next base. After a rescue the history is downloaded although the archive has it.

## A check on real processes

All 13 operators were wiped in turn, onto data disks of 37 MB with a history of 41 MB, and each started from a base and copied the history to an archive, in 5 to 9 s. Five then lost their data disks, and the registry was rescued. Two of those applied the plan with copies of the ledger, and three fetched it. A write was saved 4 s after the start, all 13 were live after 7 s, and each one's directories passed an audit. No file was set aside.

That is one run, on seven shared cores. The run before it found that `ark rescue apply` refused the operator's own archive as a `--ledger`.
