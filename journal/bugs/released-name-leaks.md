# Asking whether a released name is available showed it to a server

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** `Available` sends the hash of a released name to a server. A liar learns that somebody wants the name, and can claim it first.

**The cause.** A branch of the tree shows that a name has a record, but not that the record is a release. So [the client](../../client/internal/read/private.go) looks every name that it finds there up in the open.

**The fix.** Any version but the first may be a release. So a name with a later version is looked up [together with all such names of its branch](../../client/internal/read/cover.go), in the order of their hashes, and the client waits for them all. A server sees the same for each of them. Nothing that is signed or sent has changed.
A liar could show a checkpoint from before the release, so a branch that is over 10 s old is held against a fresh answer's checkpoint. This covers `Available`, `LookupPrivately`, `LookupAllPrivately`, `ark available`, `ark lookup` and EPP's `check`.

**The cost.** A private lookup of a name that has been edited takes up to 256 lookups, or 512 in a branch that somebody has crowded. On loopback and three shared cores, among 3,000 names of which 2,000 were edited or released, that was a mean of 19 ms, against 3 ms at version 1. A list makes none twice. `ark lookup` asks privately even for a name that its home has seen, which may have been a release.

**What is left.** The name is hidden only among the edited names of its branch, which may be few. Releases are public, so a liar can claim all those of a branch that is asked for. A name whose first version was released within the last few checkpoints is looked up alone. [Claims and the other libraries](claim-shows-a-released-name.md) still show a released name.

**The test.** `TestAskingWhetherAReleasedNameIsAvailableShowsItToNoServer`. It first demanded that the hash be sent to nobody. But operators vouch for a record only by its hash, so it demands that servers cannot tell which of the branch's names was meant.
