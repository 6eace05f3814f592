# Asking whether a released name is available showed it to a server

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** `Available` sends the hash of a released name to a server. A liar learns that somebody wants the name, and can claim it first.

**The cause.** A branch of the tree shows that a name has a record, but not that the record is a release. So [the client](../../client/internal/read/private.go) looks every name that it finds there up in the open.

**The fix.** Any version but the first may be a release. So a name with a later version is looked up [together with all such names of its branch](../../client/internal/read/cover.go), in the order of their hashes, and the client waits for them all. A server sees the same for each of them. Nothing that is signed or sent has changed.
This covers `Available`, `LookupAllPrivately`, `ark available` and EPP's `check`.

**The cost.** To check a name that has been edited takes up to 256 lookups, or 512 in a branch that somebody has crowded, each with up to 4 KiB of data. A list makes none twice.

**A fault of the first fix.** A tester, a model, found that `ark lookup` and `ark available` of an edited name were always refused at 256 kbit/s, since the neighbours were asked for all at once. They go in parts that grow as far as the link allows, which `TestAnEditedNameAmongLargeNeighboursIsCheckedOverASlowLink` shows. `LookupPrivately` and `ark lookup` serve everyday reads, and fetch no neighbours' records any more.

**What is left.** The name is hidden only among the edited names of its branch, which may be few. Releases are public, so a liar can claim all those of a branch that is asked for. A name whose first version was released since the last checkpoint is looked up alone. [Claims, single lookups and the other libraries](claim-shows-a-released-name.md) still show a released name.

**The test.** `TestAskingWhetherAReleasedNameIsAvailableShowsItToNoServer`. It first demanded that the hash be sent to nobody. But operators vouch for a record only by its hash, so it demands that servers cannot tell which of the branch's names was meant.
