# Once every operator had a new key, the genesis file led nowhere

**Found by** the review of d98578b, in its check of the promises on real processes, and also in its part on storage and rescues.

**How it showed.** After 13 changes of key, no new client, mirror or wiped operator could connect. With new addresses as well, there was nobody to ask.

**The cause.** A dialler hung up on a key that was not in its roster, before it had asked for the changes that would explain the key. And changes could be had only from servers.

**The fix.** A dialler asks such a server for the changes, which prove themselves. For new addresses, `ark roster show --out genesis.rosters` saves the changes, and every command reads them beside `genesis.json`.
Or give one current address with `--mirror`: a client whose seats fail it, or keep it waiting for a second, asks its mirrors for changes. An operator or a mirror is given the file, which that one address is enough to make.

**The tests.** [new_keys_test.go](../../client/new_keys_test.go), `TestOneCurrentAddressOrTheChangesAreEnoughWhenEveryAddressHasChanged`, `TestServersFindPeersWhoHaveAllMovedByTheChanges`, and the script `rules`.

**The cost.** One request for each dial that meets a wrong key, and at most three handshakes in 5 s while seats are out of reach.

**Tried against it.** The first cure left status, evidence and writes stuck when given one address, since only lookups went to mirrors. Old addresses that refuse, and that are silent, are both tested.

**An independent attack.** `ark audit`, `ark zone` and `ark zone serve` ignored `--mirror`, so one current address was of no use to them. They now ask it for the changes first. The test is `TestOneCurrentAddressIsEnoughForAnAudit`.

**A later attack** found that Python went on with the addresses that it had begun with: [python-addresses](python-addresses.md). Another found that audits, zones and mirrors [ignored the mirrors of the genesis file](genesis-mirrors-ignored.md).

**What is left.** Whoever has neither the file nor any address that still answers cannot find the registry.
