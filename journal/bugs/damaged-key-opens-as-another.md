# A key file with one wrong letter opened as another key

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A copy with one letter changed got a green tick in the page, and another key from `ark pubkey`. The next claim went to that key.

**The cause.** Any 32 bytes are an Ed25519 key, and the file held nothing else.

**The fix.** A new file has the line `Public key: ark1…` after its PEM block, and Go and JavaScript refuse a key that does not match it. Other readers of PEM skip the line. The page also refuses a file that is named after another key than it holds.

**The cost.** One more line to copy.

**Files without the line.** A plain file from 691265f4 or OpenSSL has nothing in it to check, so Go compares it with the .pub file beside it. With neither, nothing can show the damage. `ark passphrase` adds the line, even with `--remove`, as `TestAKeyWithoutACheckLineGainsOneWhenItIsRewritten` shows.

**The test.** `TestADamagedKeyDoesNotOpenAsAnother` in internal/cli/keyfile, js/test/keys.test.js, and `TestOpeningOneKeyDoesNotCallAnotherSaved` in internal/gateway/web.
