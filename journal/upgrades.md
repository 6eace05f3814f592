# Upgrades from the files that older releases really left

**The problem.** Protocol 4 promises to open the stored data of db7e27c and d98578b whole. The tests of that were narrow: one frame, one envelope, and the logs of a simulated registry. The wide check upgrades real processes, but only by hand, after an orderly stop, and with no key ever replaced. Nothing covered a kill, a mirror's own disk, or an owner's drafts and encrypted keys.

## Options

| | |
|---|---|
| Build the older releases in every run of the tests | It needs the project's history, which an archive of the sources lacks, and each registry takes 30 s to live its life. It is kept behind the flag `-older` |
| Write the old formats from today's code | That would test our memory of them |
| **Keep what the older programs left, in archives** | Chosen. They take 0.6 MB with zstd. With gzip they took 3.4 MB and with bzip2 1.6, since the operators' logs repeat each other only at a distance |

An archive has two drawbacks. Its roster fixes the ports. And an operator rightly takes unpacked files for a restored backup, so the test removes those signs. Only `-older` shows that a directory which stays where it is does not count as a copy.

## What was run

[The script `live`](../cmd/ark/testdata/upgrade/live) has an older release found a registry of 13, claim, update, transfer and release names, replace an operator, and be killed just after six more writes.
[The test](../cmd/ark/testdata/upgrade/upgrade.txtar) then takes the changelog's step, with two kills of all operators on the way and a third after an amendment. It compares every history with what the older release had said, verifies and renews the certificates, and uses every key.

It passed for both releases from the archives, and with the real programs, both after a kill and after an orderly stop. **It found no fault in the product.** Its one failure was the script's own: it had left a draft unsigned.

To make an archive, run this in an empty directory, with the release's block of ports from `TestUpgrade`:

    live SOURCE-OF-RELEASE PORT KILL && rm *.log && tar -c --owner 0 --group 0 * | zstd -19 --long=26 >../RELEASE.tar.zst

## Protocol 4's two releases

691265f4 and 95d457b7 have two archives each. One is of the life above. The other is of [a harder life](../cmd/ark/testdata/upgrade/rescued/live), with four seats: a rescue that
freezes two slots and leaves a third write out, a sponsor's bill, a manager, an EPP store with locks, a hold, a code and a message, and a kill while a bulk job, single commands and an EPP create are pending.

Honest programs cannot freeze a slot, since that takes a survey which endorses a rival. So a small program, built in the older release's tree, rewrites two surveys and signs them again. Everything else is the older program's own work.

The first archives of that life had lost the EPP store's contacts, which looked like a fault of the upgrade. The cause was `tar --exclude '*.log'`, meant for the servers' logs: Pebble's write-ahead log has that suffix too.

## 344c211f

Its archive is of [a long life](../cmd/ark/testdata/upgrade/archived/live) with four seats. All have a base, one has its history in an archive, and one has begun from the base and is killed while it copies the history. A mirror, a home with finished jobs and an EPP store are beside them. The script checks that the last saved writes are in no ledger, so only the write-ahead logs have them, with their proofs. The 105 MB take 0.6 MB with `--long=27`.

## A user's upgrade

A model that had written none of the code followed the changelog with the real programs. Its registry had two shards, an import, a replaced operator, a certified relay and a DNS gateway. Four writers ran until the old release stopped. The new release was 691265f4, here and below, but for one upgrade and the recipes.

| Old release | Stopped by | The upgrade | Those writers' certificates |
|---|---|---|--:|
| db7e27c | SIGTERM | undisturbed | 47 |
| db7e27c | SIGKILL | with kills | 44 |
| db7e27c | SIGTERM | with kills, to e6394c14 | 69 |
| d98578b | SIGTERM | with kills | 386 |

With kills, each process was killed five times in the first 0.1 s of a start. Then all were killed three times before any vouch, once after five vouches, and twice after nine.

**Nothing was lost.** Every certificate verified, and a lookup showed its version or a later one. Ten histories, the keys, the gateway's anchor and its answers were the same as before.
The new release took the old warrant, saved lookups, a transfer request, a signed claim, and drafts of an update and of a roster that the old one had half signed.
In the runs with SIGTERM, five commands had also been killed just after they stored their records. Run again, each finished its write once. A `set` from a stale reading was still refused.

Two things were wrong, both in the changelog:

- It said to write saved pages again with `ark page`, which refuses a file that exists. That refusal is deliberate, so the step now says to delete the file.
- A client of the other protocol says that too few operators are available. Only `ark status` names the cause, so the changelog now names the symptom.

## The old manual against the new release

| What was run | Result |
|---|---|
| Every flag of every command, compared by `--help` | None is gone |
| The old README's walk-through, Go examples, JavaScript and Python | They run unchanged |
| Eight requests to HTTP and RDAP, before and after | No member is gone, or has another type |
| The old owner's guide | It needs `--yes` for `sign`, and shows a mended final dot |
| The old 22 script tests | 14 pass unchanged. The failures that were read in the other eight were listed changes, their consequences, reworded messages, or the name of a file in the home. Five were run again with the changelog's steps, and showed nothing else |
| The old recipes for `nsupdate` and lego | `ark updates` refuses the owner's key. With the changelog's `--key` they work |
| An old directory of `ark dev` | It starts with its names, and needs no vouch |

The old test of a rescue could not be used, since its load is a client of protocol 3.

From a clean clone, `make` and the README's first commands worked. So did `make release`, signing and checking it, and a claim, an update and a query with the unpacked archive. The Debian package was only unpacked, and has the same program.

## A rolling restart, with delays

[`workloads/rolling.sh`](../workloads/rolling.sh) stops the seats in order with SIGTERM, one every 4 s, under 50 claims, 50 updates and 500 lookups a second. These are all three runs, on 6 cores of an AMD EPYC, of which the operators and their emulated delays kept five busy.

| Claims, in seconds | Median | p99 | Slowest |
|---|---|---|---|
| 500 with no restart | 0.66, 0.63, 0.62 | 0.78, 0.72, 0.72 | 0.80, 0.76, 0.90 |
| 2,650 during the restarts | 0.69, 0.68, 0.67 | 1.05, 1.04, 1.00 | 1.60, 1.40, 1.14 |

Nothing was refused, no epoch ended, and the leader changed 12 or 13 times. The slowest claim took 0.94 s longer than the usual one. So no claim is *held up* by more than a second, narrowly, but about one in a hundred *takes* over a second in all.
