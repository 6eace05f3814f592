# Writes that can be run again

**The problem.** A command can die, or time out, after its record has left the machine. If the owner runs it again and it
simply looks the name up and signs, it may sign a second record for a version still being decided, or apply the change on
top of itself.

**Options.** These differ in what they get right, not in speed, so there is nothing to measure.

1. *Compare with the name as it is*, and write nothing if it is already as asked. The client package does this by itself, having
   no disk. It cannot see a write that is still undecided, so a different command may compete with it.
2. *Keep the signed record* on disk from before it is sent until its slot's certificate is stored, and settle it before
   signing anything else for that name. Alone, this fails if the command dies just after forgetting the record.

`ark` does both (`internal/cli/own/write.go`, through the client's `BeforeSend`). The pending record is local: two machines with one key can still both sign, and
the operators then pick one.

**What was wrong at first.** A claim is sent as version 1 without a lookup, so as not to show the name to a mirror.
Signatures are deterministic, so claiming again a name that one has since given away sends the very same record, gets its
old certificate, and looks saved. A claim is now followed by a fresh lookup, and is "unknown" if that fails.

# One set of rules, in the client

**The problem.** A review of 05ae98e found that `client.Claim` said "saved" for a name that was someone else's, and "lost" to
the only claimant of a released name, with no liar present. It skipped the lookup when the outcome had come as receipts, taking
those for proof of a slot decided just now; but operators send receipts for any slot that is not in a checkpoint yet. `ark` had its
own, correct, copy of the rules, so nothing that ran the command saw it. And `Set` looked the name up itself, so of two machines
that had each read and edited a name, both were told "saved" and one edit was lost.

**What we chose.** The layer that talks to operators (`decide`) promises one thing: a verified certificate of the record's
version or a later one, of any age. All rules stand on that (`client/write.go`, `client/submit.go`), and `ark` has none of its own.

- A lost write is an error, so the careless call is the safe one.
- A claim is always followed by a fresh lookup, which costs it one more round of messages. A random nonce in the signature would
  prove a certificate new without that, but an SSH agent or a hardware key cannot be asked for one, and a claim that is made again
  would compete with itself. Claims [have such a nonce now](bugs/slow-claim.md), where the key allows, and still make the lookup.
- An edit takes the record that it was made from, and is signed as the version after it. The slot then does the comparing.
- `ark set` is a different process from the `ark lookup` before it, so the home directory remembers the version shown. We
  considered a `--from` that is required, which people would fill in blindly, and one that is optional, which protects only those
  who know of the danger. The remembered version has one weakness: a script that looks the name up with the same home renews it.
  `--from` is there for that.

**Memory.** One lying operator could make a client hold 64 messages of 32 MiB, since those that waited for a newer roster were
bounded by count. They are now kept encoded, up to 1 MiB for each server. Looking for the like, we found that one endorsement
kept its whole receipt alive, a change of roster its whole message, and a result an answer that could be padded; and that a history
had no bound. In `TestOneLiarCannotFillAClientsMemory`, 24 lies of 4 MiB left 95 or 102 MiB held before the change; the test allows 16. What remains for each
connection is the one message being read (32 MiB, and several times that while it is decoded) and 64 MiB waiting to be sent.
Histories share 256 MiB, so a longer one cannot be read; a claim needs so long a history only if a server says that its own record is at the start of it.

# The README's liars won

The walk-through first ran `arklab up` with 4 liars and no delays, and expected an uncontested claim to be saved. On two
cores the liars took the name in 5 of 9 runs of the test. The client had waited for all 13 connections, as it should. The
scheduler runs a liar between the client's 13 writes, and with no network its rival claim gets there first
([traced here](changed-tests.md)). That is the race which the design leaves open, but nearer than "between claims that arrive together" suggests.

Claims lost to the liars, out of 40 by `ark claim`, one run each (Intel Xeon, model 207, 32 vCPUs, busy with other work):

| | no delays | `--wan wan.json` |
|---|--:|--:|
| pinned to 2 cores | 4 | 0 |
| all cores | 0 | 0 |

Under `--wan` only the operators' links are delayed, not those of `ark`, so its claim does reach the honest operators first.
That is the case which is promised, and the one that the walk-through now shows. It says so.

# Slips that cost a name

**The problem.** A review of 05ae98e tried the commands as a new owner would. One wrong hexadecimal digit in `transfer --to` gave a name away for ever, with no question asked; keys lay
in the clear; and the help recommended a recovery key, which makes theft easier. These choices differ in what they prevent, and there was nothing to measure.

- **A check that the key is on the curve** catches only about half of all slips, or 15 in 16 with the subgroup. So keys carry a checksum too. Bech32 would guarantee to catch four wrong
  characters, but needs a library or its own arithmetic in every language. Eight bytes of SHA-256 need neither, and miss one slip in 2⁶⁴. Hexadecimal is refused on the command line, since accepting it
  would leave the hole open. It stays in the formats that programs read.
- **Operators do not check the curve.** That would cost them a scalar multiplication for each key, to prevent harm that only the signer can do, and only to itself.
- **A checksum cannot show that anybody still holds the key.** A signed request does. We did not make the recipient's signature part of the record, since that would rule out giving a name to a cold key.
- **A passphrase uses age's format**, and not encrypted PKCS #8, which Go's library lacks. Either can be opened without `ark`.
- **`record.Signer` wraps a `crypto.Signer`** and is not one, because `PrivateKey` already has methods of those names, on the operators' hot path. The wrapper verifies each signature that it is given.
- **A warning does not stop a write.** Each of the slips is valid DNS that somebody may mean, and data can be set again. A transfer cannot, so only that and a release ask.
- **`ark list` reads the home directory.** An index from keys to names would have to be in the checkpoint to be verifiable, and anyone could fill a stranger's list by transferring names to them.
- **A renewed certificate is of the same version**, linked by hashes to the newest. `lookup --out` gave only the newest, which is of no use to someone who must show what they held before.
