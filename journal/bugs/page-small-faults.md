# Seven small faults of the page

**Six are fixed. The page can only warn of the seventh.**

**Found by** a tester, a model, who used the page as a new owner would.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| A protected name was a dead end for the everyday key. | The outcome counted only the name's own keys. | It names the manager, with a button that opens it. | `TestASiteIsServedFromItsSetupToItsRecovery` |
| After a second spare was opened, the page still said that one was. | The outcome was never counted again. | Opening one of the name's keys opens the name again. | the same |
| After a reload in an outage, a name that had gone looked owned. | What a refresh had found was kept in memory alone. | The browser's list keeps it. | `TestANameThatHasGoneLooksSoAfterAReloadInAnOutage` |
| Four kinds of wrong file got one message. | There was one test for a key. | Each is called what it is, with what to do. | js/test/keys.test.js |
| The right passphrase was refused with combining accents. | It was compared byte for byte, in `ark` too. | Both try it as typed, composed and decomposed. Files do not change, and a wrong passphrase with accents takes two or three times the work. | js/test/keys.test.js, `TestAPassphraseOpensItsKeyHoweverItsAccentsAreTyped` |
| A spare's file could not be told from the main key's. | Each was named after its key alone. | It is called `spare-1-ark1….key`. | `TestASparesFileIsNamedAsOne` |
| A key with a changed character and no `Public key:` line opened as another key. | Any 32 bytes are a key, so nothing in such a file can show the change. | The page says so, and what to compare. It cannot see a .pub file beside the key, as `ark` does. Refusing such files would lock out the keys of 691265f4 and of OpenSSL. | `TestAKeyThatCannotBeCheckedSaysSo` |
