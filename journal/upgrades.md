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

    live ark-RELEASE PORT KILL && tar -c --owner 0 --group 0 --exclude '*.log' * | zstd -19 >../RELEASE.tar.zst
