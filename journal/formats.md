# Formats: files and messages that can change after a genesis

## The problem

A registry outlives its releases, and its 13 operators never upgrade at the same moment. A review of 05ae98e handed that build what a later one
might write:

- A log or a ledger with eight unknown bytes in front was **deleted** as damaged, and the start succeeded. The operators' guide said to go back
  to an old binary and leave the data as it is.
- One flipped byte in the log's last frame passed for a torn write, if the frame held a sector of zeros. Owners choose those bytes. The
  operator would then forget an endorsement that it had sent, without knowing.
- A row's pointer to the version before counted the 36 bytes that our file puts before each page. Pages are certified, so a change to that file
  would have changed every later checkpoint.
- One more field, type of message or reason for refusing ended the connection. So did a message of our own that was over a limit, and only the
  receiver knew why. Another version in the handshake was reported as another registry.

## Telling the unknown from the damaged

The two need opposite answers. Damage should be repaired with nobody's help, and an unknown file must stop the server. Each file now begins with a
line such as `ark wal 1 886b570b` ([format.go](../internal/store/disk/format.go)).

| Option | Why not |
|---|---|
| A magic number and a version | One flipped bit makes version 1 a 3, or a newer file a 1. So the line ends in a checksum of itself. |
| One file that names the version of the directory | It can be lost or copied apart from the files that it speaks for, and an upgrade would have to rewrite them all at once. |
| Refuse whatever has a wrong first line | It is safe, but one flipped byte there would keep an operator down until a person came. |
| **Damaged only if it is recognisably ours** | Chosen: the line is blank, cut short, or wrong in at most 2 bytes. All else is refused, since that is the mistake that loses nothing. |

The log and the ledger each check all their files before they change one, since after a step back only the newest segment may be of the newer format.

What is damaged is renamed. Two files are copied instead. Of `ledger-pages` only the damaged page is copied, and it is then [mended in place](bugs/rot-in-every-ledger.md). A damaged `ledger-checkpoint` stays until a new one
replaces it, or the next start would look like a first one. A DNS gateway's key is already in a versioned format, RFC 5915, and stays in it.

## Torn or damaged

A crash leaves the last frame short, or with sectors blank. The rule is sound only if a sector that was written can never look blank.

| Option | Why not |
|---|---|
| Count the blank sectors in the header | A sector whose only set bits are in one byte is still one flip from blank. |
| Scramble the payload | An owner who can predict the key undoes it, and a secret key is one more thing to store. |
| Sync a second mark after each frame | It is exact, and puts a second fsync into both steps of every write. |
| **Stamp every sector** | Chosen: 4 bytes in 512, and padding to a whole sector. An owner cannot fake the start of a frame either. |

A disk that blanks a whole sector of the last frame after syncing it still looks like a crash. That is an old disk, which
[the peers' headers](recovery.md) expose if one of them saw the frame's batch.

## The pointer to the version before

| Option | Why not |
|---|---|
| Page number, offset and length | 64 bits leave 29 for the page, which last 7 years at 2.5 checkpoints a second. |
| No pointer in the pages, and a local index | It is the purest, and needs a second file to keep in step, or memory for every version. |
| **The offset among the rows alone** | Chosen. A read finds the page by binary search, in a table that was in memory already. |

The bound on a reply of pages counted the 36 bytes too, and no longer does.

Measured on a shared 32-vCPU AMD EPYC at load averages of 25 to 104, with 2 million names in the page cache, in three runs of each build, in turn:

    go test ./internal/store/ledger ./internal/store/wal -run - -bench 'Ledger|Append' -cpu 4

| | Before | After |
|---|---|---|
| start, wall time | 1.08 to 1.47 s | 1.39 to 1.54 s |
| history, CPU a version | 2.7 to 3.4 µs | 2.8 to 3.4 µs |
| uniform read with its path | 5.4 to 8.7 µs | 8.5 to 9.8 µs |
| popular read | 3.6 to 5.5 µs | 5.5 to 7.4 µs |
| `Commit`, CPU a name | 2.4 to 2.9 µs | 2.4 to 3.1 µs |
| `Newest`, which did not change | 2.3 to 3.2 µs | 2.9 to 3.1 µs |
| a synced frame of 2 KiB | 272 to 406 µs | 370 to 397 µs |
| a synced frame of 256 KiB | 588 to 804 µs | 724 to 850 µs |

Reads looked slower, so we ran three of each build *at the same time*, under the same noise. A uniform read took 7.8 to 8.0 µs before and 7.7 to 7.8
after, and a popular one 5.6 to 6.1 and 5.6 to 5.9. The other rows were not run again in that way. The search alone takes 0.1 µs among 2,000 pages, 0.15 µs among
40,000, and 1.6 to 1.9 µs among the 31 million of a year of checkpoints, so it will show in an old registry.

## The wire

Tagged fields, as in Protocol Buffers, would let a message change anywhere, and would be a second encoding beside the signed one. We took the smaller
rule: a message grows only at its end, and what is inside it never does ([wire.go](../internal/net/wire/wire.go)). Bearing with the unknown opened two doors to an attacker:

- A liar could pad a small record with megabytes, which whoever kept the record would keep too. A padded message is decoded from a trimmed copy.
- Unknown messages that the transport skipped would cost their sender no budget. They are handed on as `Unknown`, and are counted as any other.

A failed ALPN handshake cannot say what was wrong. So both ends offer version 0 last: if that is chosen, only the version was, and the server lists its own.

A message of ours that is over a limit is logged and ends its connection. Dropping it would break the rule that a link loses nothing while it lasts, and
a panic would let whoever can provoke such a message stop the process.

## Under load

At 1ad963e, on 16 cores of that machine and over loopback, we ran 50 s of the load and the three liars of `workloads/faults.json`. Three operators were killed
in turn, and each had one byte flipped while it was down: near the end of its log, in the middle of its pages, and in its checkpoint. Each set the damage
aside, and was live again 2.2, 0.6 and 2.0 s after its restart. Of 599,009 operations none was refused, unresolved or wrong. `arkcheck --seed 3`, with four
liars, found no promise broken. Each was run once.

## Limits

- No second version exists, so nothing converts files yet, and the tests make up their "newer" ones. No test notices a layout that changes without its version.
- `ark operator check` does not read the data directory. Only a start shows that a format is unknown.
- Setting aside the ledger's tail needs room for a copy of it, and nothing bounds how much a failing disk sets aside.
- A sender does not know the lower bound on size that a server sets for its clients.

## Format 2, and the last break

A review found nine mechanisms that guessed whether a record was a writer's own, and a new field of a record touched 35 files in four languages. The rules' revision hid in the version of Unicode, as `15.0.0+2`. One number covered every message, so a change between operators locked clients out too.

Protocol 5 breaks once, and is meant to be the last to do so:

- **Records and rosters end in tagged extensions.** A reader skips an odd tag, and stops at an even one. [The pins](references.md) are the first, and needed no change to any verifier.
- **The roster has a numeric revision**, which no reader's verdict rests on. Stored rosters keep their bytes, and read as revision 1 or 2.
- **Operators have versions of their own**, from 101. Whoever dials with a key offers those.

Format 2 adds 11 bytes to a claim, and 27 to an update, by its layout.

| Question | Chosen | Rejected |
|---|---|---|
| How does a reader tell a claim from an update? | A claim states no tenure, and the claims of format 1 share a constant one. | Zero for both, which leaves an update of an old name looking like a claim. |
| Where is format 1 still taken? | At version 1, and after a held version of format 1. So signed drafts and pending writes stay good. | Nowhere, which spoils drafts. Everywhere, which lets whoever claims a released name pass for its old holder. |
| How large may a memo be? | It shares the data's 4,096 bytes, since EPP keeps a held domain's records there. | A small limit of its own. |
| What becomes of a claim in format 2 before revision 3? | It is void, as it was for the releases that could not read it, so their logs fold again to the same checkpoints. | A refusal of its own, which would change the lot. |
