# A rescue that root applied on new disks waited for vouches

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Five disks were replaced with no boot, and root ran the rescue's commands. The registry stayed at 8 of 13. Root's `init` also accepted a key that had run on the machine.

**The cause.** A command read only the notes of root, its own user and the data's owner. A new directory is root's, so root missed the operator's note, which then outranked root's own.

**The fix.** A note's name ends in a MAC of its owner's user id, under a secret that is derived from the operator's key. Such a note counts for every command. To count all users' notes would let any of them block `init`. A note of an earlier release has no MAC until the operator's next start.

**The test.** `TestRootFindsTheNoteOfAUserWhoHasHadTheKey`, which needs root.
