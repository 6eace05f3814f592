# On Windows, `ark` did not check who may read a key, and a new key might not outlast a power cut

**It is fixed.** The fix has run only under Wine 8, and no power was cut.

**Found by** a model that read the documents.

**How it showed.** Under Wine, a key that was made in a shared folder could be read by everyone, and was used all the same.

**The cause.** The code knew only the permission bits of Unix, and Windows cannot sync a directory.

**The fix.** A private file is created with an access list for its user, the system and the administrators. A key whose list admits all users is refused, with the `icacls` command that mends it.
Every whole file gets its name by a move with write-through, which is Windows's way to wait for the disk.

**The cost.** An older key in a folder that all users may read must be made private once. A key with no access list, as on a USB stick, is still taken.

**The tests** are in internal/cli/keyfile, for Windows only. The checks of `TestANewKeyInASharedFolderIsPrivateUntilItIsOpenedToAll` pass under Wine, and fail without either half of the fix.
`TestAKeyThatEveryoneMayReadIsRefused` still fails there, because Wine's `icacls` does nothing. So neither that test nor the command in the message has been seen to work.

**To run them,** use `GOOS=windows go test -exec wine`, with [the library that Wine 8 lacks](../packaging.md). Every test then also reports that its temporary folder cannot be removed.
