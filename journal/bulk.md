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
A process that is suspended within its 100 ms blocks the others, which give up after 30 s. That is the price of not taking SQLite.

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

## Reading the file

An unknown column is refused, since a misspelt `data` would claim names with no records. A row above the header is passed over only if it cannot be a name.
Of 57 generated forms of two small files, none was misread. Those that were refused had an extra column, a bad name, a NUL, no usable header or no rows, and two were not tried because the trial misquoted their path.
