# A hundred thousand names in one home

## The problem

At db7e27c each command took one name. Thirty-two of them at once made 40 to 47 writes a second, where the Go library made 1,100 on the same three cores, and the home of 1,100 names had 5,402 files and directories.
A registrar's gateway needs 1,000 durable writes a second, and each write cost a directory, four files and about a dozen syncs.

## Where the files go

The options that lost were judged on paper, and not measured.

| Option | Verdict |
|---|---|
| Keep a directory for each name, and sync the whole file system once a batch | It works only on Linux, and leaves 400,000 files for `ark list` to read. |
| Move every home into a database | It needs a migration, takes away the certificate's path that each command prints, and puts the owner of one name at the mercy of one binary file. |
| Pebble | One process has it open, so a gateway would shut every command out. |
| SQLite | It handles several processes well, and without cgo is a very large dependency. |
| A log of our own | Every command would replay it, or we would write an index and a compactor. |
| **Loose or packed files, as in git, with bbolt for the packed** | Chosen. Commands for one name write what they always did, and old homes open unchanged. |

bbolt also admits one writing process. So a process keeps it open for 100 ms at a time, and one that waits holds a lock which keeps the other from coming straight back.
A process that is suspended within its 100 ms is [left behind with the old file](bugs/suspended-bulk-command.md).

A name's turn was a lock on its directory. It is a lock on one byte of one of 64 files. A release of ark from before this change does not see those locks. Two writers of one name then race, as two homes do.

## Resuming

The obvious `--resume` finds the last run of the same file. Suppose that files A, B and A are saved in turn, and the third run is killed before it stores anything. The resumed run would find the first run's results, and report as saved what is not.
So a run prints a word before it signs, and only that word resumes it. A row's signed record is stored under the job, in the same commit as the pending record, and is exchanged for the row's result in one commit too.

In a trial with 13 operators, 6,000 names were claimed, changed and transferred while the command was cut short 77 times, by SIGKILL at a random moment, and two, four or six operators were paused in turn.
Every row ended as `saved`, and every name at exactly version 3 with its own data. Meanwhile 575 single commands in the same home all succeeded, in a median of 72 ms and at most 2.2 s.
Homes that db7e27c and d98578b had written, each with a claim left pending, were listed, changed in bulk and checked by `ark renew`.

## The gaps that were measured

All figures are for 10,000 names, with 13 operators and the client on six cores.

- **A transfer read each name's history**, to see that it is no blind repetition, and took 6.8 s against the library's 4.0. Skipping that read at version 2 broke a test, and was taken back. The home's own certificates give the history, linked by their digests. A home without them still pays for the read.
- **Everybody queued to open the database.** When a lease ended, thousands of writers each took the exclusive lock, and each waited out a commit. The store alone took 2.3 to 3.4 s, and a claim anything from 2.8 to 8.0 s against the library's 2.5 to 3.0. The first guess, a busy disk, was wrong. With one caller opening it for all, the store takes 1.0 s, and the three writes 1.3 to 1.4 times what the library took in the same run. Against its best runs they take up to twice as long.
- **A lookup spent a fifth of the command's own time on the warning of look-alike names**, which searched every script's table for ASCII names too. It still misses the aim of 1.5 times the library: it takes 1.7 times on loopback and 1.5 with delays, since it reads two notes and prints a row for each name. From a new home it takes 2.8 and 2.4 times, since it first asks privately which names exist, and stores the notes.

## Closing the gap of lookups

`workloads/registrar.sh` times each command in turn with the library. These are medians of three, on loopback, with a profiler running in the first column. The last row's two runs were on different machines.

| | Before | After | The library's `LookupAll`, before and after |
|---|--:|--:|--:|
| 10,000 names | 0.33 s | 0.23 s | 0.17 and 0.17 s |
| from a new home | 0.39 s | 0.28 s | |
| 100,000 names, and from a new home | 2.6 and 3.9 s | 1.5 and 2.2 s | 1.1 and 1.3 s |

The changes were not timed one by one. The shares below are those of the profiles.

- **Reading notes took 29% of the command's processor time**, as much as verifying the answers did. Each read tried a loose file and began a transaction, and a new home read each note three times. They are read once, a thousand to a transaction, after one listing of the directory.
- **Every record was hashed once more to find that it was no roster**, which took 8% of `ark list --key`. A new home also sought its missing key for each name, at 6%. The collector took 16 to 18%, and is given the servers' headroom.
- **bbolt copied a new home's whole transaction each time that it doubled its mapping**: 0.27 of the 0.74 s of a commit of 100,000 notes.
- **The worst gap with delays was the steps of 25,000 names.** Each one of a private lookup fetched the whole tree again, since the rows were in the file's order. In the tree's order 100,000 names took 5.0 s from a new home and 3.7 s from their own, and in one step 4.1 and 3.2 s.

A new home still takes 1.7 times the library, with delays too, against an aim of 1.5. It asks privately first, and creates and syncs a database. To skip either would leak a name, or have the next `ark bulk set` refuse the rows.
`ark list --key` of 100,000 took 2.0 s on quiet cores even before these changes. The 13 s that had been seen were on shared cores, and did not recur.

Writes of 10,000 miss that aim on loopback. In five runs they took 1.3 to 2.9 times the library, and one first claim took 5.7 times on a starved host. With delays they took 0.9 to 1.4 times, and that claim 2.1.
A profile has no hot spot: a row costs about 0.65 ms of processor in all, and 5 kB on the disk that the operators sync to as well.
On 32 cores with no other work, nine writes of 10,000 took 1.0 to 1.48 times the library in the same run, so there the aim is met with no change. A lookup from a new home took 1.8 times, a median of 0.30 s against 0.17, and still misses it.
One thing is unexplained. With delays and a mirror at the client's own address, a new registry's first 10,000 claims took 9 to 12 s in four runs, and its next 10,000 about 5.4 s.

## Two writers with one key in an agent

Such a key always signs alike, so two runs that race with one transfer, release or raw `set` sign the same bytes, and both say "Saved". That was examined for a false statement, and has none: each run's own record is certified, once, and a run that begins later is told "Made already".
It is only no lock. A lock would need a random field in every record, and so a second format for three verifiers, where a `set --from` of zone data is one already. `TestRacingRunsThatSignOneRecordMakeOneVersion` pins this.

## Reading the file

An unknown column is refused, since a misspelt `data` would claim names with no records. A row above the header is passed over only if it cannot be a name.
Of 57 generated forms of two small files, none was misread. Those that were refused had an extra column, a bad name, a NUL, no usable header or no rows, and two were not tried because the trial misquoted their path.

A second trial gave 162 forms of four files to `lookup` and `set`, and 49 to `ark available`. It found one misreading: a last row with "Total" was taken for a name, which a claim would have registered. That row is a fault, and so is a name that a spreadsheet has turned into a date.

That cure was too narrow: a later trial registered `2027-01-03`, and a `Total` with no amount beside it. The whole kind is any well spelt name that a spreadsheet writes by itself, so dates in other forms and languages, subtotals, usual headings, `NULL` and bare numbers are faults too.
Numbers were the hard choice, since `888` is a name that people want. But nothing in a file shows whether `7` was typed as `007`, and a claim is permanent, so a command that writes refuses it and a lookup does not.
Demanding `.ark` of every name would need no patterns and miss nothing, but would refuse every plain list. Skipping such rows would lose a name that was meant. The patterns miss languages that they do not list.
`ark available --file` had a reader of its own, which refused quotes and trailing commas, and would have checked a header as a name. It shares this one. Nothing can tell that `7` was once `007`.
