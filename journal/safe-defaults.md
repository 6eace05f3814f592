# Defaults in place of warnings, for readers and signers

A stress test went through the documents for warnings that stood in for a fix. These are the ones about reading, verifying and signing. [laggards-ledger](bugs/laggards-ledger.md) has a page of its own.

## A signature was made before the draft could be read

`ark sign` asked only if a draft changed the owner. But `@ NS ns.thief.example.` hands a name's traffic to a thief just as well, and a draft of the rules can cut claims to nothing. Each was signed at once, with no terminal.

It asks of every draft. Two ways to spare scripts the `--yes` were weighed and dropped. To judge which changes of data are harmless cannot be done, since one changed address is a hijack. To trust a draft that the same home has made fails where the thief has been at that home.

An offline key also notes each draft of a roster that it signs, and refuses a second for that version unless `--instead-of` names the first. A flat refusal, as for rescue plans, would let one bad draft with five signatures freeze the roster.
The note is both beside the key and in the home, since an offline machine may keep no home, and a key's medium may be read-only.

## A seller's old certificate said "Valid"

`ark verify` looks each name up, and exits with 12 if the owner differs. A later version with the same owner passes, and is mentioned: to fail it would make every certificate useless after one edit, and it is no false proof of ownership.
One superseded file among several fails the command, or a seller could attach the buyer's certificate to its own. If the lookup fails, so does the command, or cutting the buyer off would be enough. A saved lookup is treated alike, unless it answers a challenge.

## A lookup gave a free name away

A lookup sends the name's hash to a mirror, and 12 bytes of it to every operator. Anyone with a list of words can undo that, and claim the name first.

| Option | What it tells | Fresh | |
|---|---|---|---|
| The hash | the name, if it can be guessed | yes | what a script gets |
| The hash among random ones | the same, since only one is of a word | yes | useless |
| One made-up hash with the same first bits, lengthened until its path covers the name | about log2 of the number of names, in bits | no | too much: 20 bits among a million names |
| 1,024 made-up hashes, which cover all that begins with a prefix | 8 bits fewer | no | **built**, as `Client.WasClaimed` |
| The same, after nine operators have said which checkpoint their fold is in, and that one is certified | the same | yes, by argument | needs a new message, and up to a checkpoint's wait |

A statement speaks only for the prefixes that were asked, so no existing message proves a name's absence fresh without naming it. One default cannot be both private and fresh. A person who checks a name before claiming it needs the first, and a claim says in any case if somebody was quicker.
A script may act on "no owner", and needs the second. So a terminal gets the private answer, marked as not proven fresh, and a script asks for it with `--private`.

What remains: a script's lookup, the libraries' `Lookup`, HTTP and DNS name the hash. So does a lookup of a name that has been released, since it is in the tree. The private question tells the shard and 12 bits in a shard of a million names, which is much if the list of likely words is short.
By calculation one name in 40 to 140 needs a second round, which tells 10 bits more, and an attacker can force that for a chosen name by claiming two with nearby hashes.

## Retired keys were trusted again

A Go program had to store what the verifier had heard, and give it back in three fields. `Config.Memory` names a directory, and shares the code and the layout of the command's home. At first it had no default, because a library that wrote to a place of its own choice would surprise, and would fail in many containers. [It has one since](bugs/go-program-forgets-rosters.md).

A new machine needed a second file, which was easy to forget. The genesis file can hold the changes, in a member that the id does not cover. A program that reads it with `json.Unmarshal` and calls `Dial` or `NewVerifier` then follows them with no change to its code.
To append the PEM blocks to the JSON was simpler, and would have broken every such program. `NewVerifier` also stops at a fork, and the servers that must not stop call `NewOperatorVerifier`.

A mirror's `--data` is still inside its `--home` by default. It stores the changes in both, so losing either costs nothing, and losing both makes it a new machine, which the genesis file covers. No default can supply a second disk.
The user's cache directory was considered, and is worse: a rescue may need a mirror's ledger, and caches are emptied without asking.

## `ark renew` grew with the square

The renewed certificate of an old version holds every later one. With 501 versions of 1 kB, a name's directory went from 2 MB to 198 MB. To store the chain once would have made a certificate depend on another file, in three verifiers.
To renew only the newest would have changed what the bare command does for everybody. So it renews the newest, and those at most 16 versions old. The same test then went from 2,032 kB to 2,340 kB, in 0.5 s, in one run.
Older certificates from before a rescue are still checked, against one fetch of the history, so that an owner learns of every write that was given up.

## Smaller ones

- **`keygen`** offers a passphrase if both its input and its output are a terminal. A script that is run by hand shares the first, and would otherwise stop at each key.
- **Local files** were read whole. Each kind has a limit, checked before the read.
- **A second signal** was already meant to end a command. It did not in a background job, whose shell has SIGINT ignored: that came back when the command stopped catching signals.
- **Releases** are signed with `ssh-keygen -Y`, which users have already, and which works with agents and hardware keys. The project has no release key yet.
