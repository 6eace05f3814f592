# `ark passphrase` deleted all but the first key of a file

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Three keys were joined in one file for a backup. After `ark passphrase` it held only the first.

**The cause.** The command decoded one key, and replaced the file with that key encoded anew.

**The fix.** It encrypts or decrypts the file's whole text. It refuses a file that has anything beside an encrypted part, or that has changed while the passphrases were typed.

**The test.** `TestAPassphraseCostsAFileNoneOfItsKeys` in internal/cli/own.
