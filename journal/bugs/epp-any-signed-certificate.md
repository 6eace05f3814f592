# The EPP gateway let in any certificate from an authority in `client.crt`.

**It is fixed.** It was found by a model that read the documents.

**How it showed.** A stranger with a certificate from the same authority was greeted, and could try passwords.

**The cause.** The certificate's name was not compared with an agreed one, as RFC 5734 asks.

**The fix.** Such a certificate must name the registrar's id, or share a name with a client's certificate in the file. A registrar whose certificates have other names adds one of each to the file.

**The test.** `TestAnAuthorityVouchesOnlyForAgreedNames`.
