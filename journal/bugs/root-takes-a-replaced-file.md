# `ark passphrase` run by root left the key unreadable to its owner

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** A user's file of mode 0600 was root's after root had replaced it.

**The cause.** A file is replaced by a new one, which belongs to whoever writes it.

**The fix.** Package `files` gives the new file the old one's user and group before it gets its name. That also covers certificates and the EPP gateway's account.

**The test.** `TestAFileThatRootReplacesKeepsItsOwner`, which needs root.
