# Asking whether a released name is available shows it to a server

**It is open.**

**Found by** a model that read the documents.

**How it shows.** `Available` sends the hash of a released name to a server. A liar learns that somebody wants the name, and can claim it first.

**The cause.** A branch of the tree shows that a name has a record, but not that the record is a release. So [the client](../../client/internal/read/private.go) looks every name that it finds there up in the open.

**What might fix it.** Mark releases in the tree's leaves, which changes what operators sign, or fetch the records of the whole branch. Either needs a proof of freshness that names nothing and covers updates too. Neither has been tried.

**The test.** `TestAskingWhetherAReleasedNameIsAvailableShowsItToNoServer`.
