# Releases, and upgrading to the next

## The problem

A review of 05ae98e tried the project as a new operator would. There was nothing to install, `ark` did not compile for Windows, nobody could see which version a peer ran,
an operator that was cut off logged nothing, and no test ran two versions together.

## One script

[deploy/release/build](../deploy/release/build) is 66 lines of shell: `go build` for six targets, tar or zip, and nfpm for Debian. GoReleaser would do the same from a file of about that
length, and was not tried. The package restarts nothing, against Debian's custom: if five operators' machines upgraded themselves on one night, the registry would stop.

## What happened when the files were run

These were done once, by hand, on Debian 12. The tests need none of the emulators.

| File | How | Found |
|---|---|---|
| the amd64 package | `dpkg -i`, `dpkg -V`, `ark dev` from its binary, `dpkg -P` | nothing |
| its three units | `systemd-analyze verify`, and `security` | no warning; an exposure of 2.4 to 2.6 out of 10. **They have not been started by systemd** |
| Linux on arm64 | under qemu-user: an owner's commands, and an operator beside 12 on amd64 | nothing |
| Windows on amd64 | under Wine 8: `keygen`, `claim`, `add`, `edit`, `lookup`, `history`, `list` and `renew` | **`con`, `aux`, `nul` and the like could not be written** |

Windows takes `aux.ark` for a device, whatever follows the dot, and the home has a directory for each name. Such a name's files now begin with `_`, on every system. Wine 8 lacks the library from which Go
draws random numbers, so it was given one that forwards that call. Nobody has run the builds for macOS, or for Windows on arm64, or built the container.

## Versions and links

An operator asks each peer for its status once a second, on a connection that it already has. The kernel's own round trip would have been free, but it is Linux's alone, and looks
healthy when the peer's process has stalled. The probe decides nothing: a link that fails it is reported, and not dropped. Strangers are told that a link is down, and only the log says why.

## The upgrade test

Two builds that differ only in their label would prove little, and a build of an old commit needs the history, which an archive of the source lacks. So the test compiles a "next release" from today's
sources with a few edits: it prefers a new version of the protocol, adds a field to every message, and sends a message that the others do not know. All 13 processes move to it in turn, and two move back, under
load. Three liars leave exactly nine honest operators during each turn, who must go on writing, and `arkcheck` judges the history. No file's format differs between the two, since each has had only one.

The same was run once from the real 764b7f5 to the commit that added the test, which gave `Status` its first new fields: 4,003 certificates and 8,087 fresh answers, and no promise broken.
