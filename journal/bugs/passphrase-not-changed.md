# `ark passphrase` kept the old passphrase if `$ARK_PASSPHRASE_FILE` was set

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** It asked nothing, said that the key had its new passphrase, and exited with 0.

**The cause.** The variable gave both the old passphrase and the new one.

**The fix.** For an encrypted key it gives only the old one. The new one is typed, or read from the file of `--new-from`, and must differ.

**The test.** `TestAPassphraseIsNotChangedToItself` in internal/cli/own.
