# In JavaScript, a claim of some bad names never had an outcome

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** In Chromium, a claim of a letter of Unicode 16 was sent and never refused. Node let some right-to-left names through.

**The cause.** Only five seats' mirrors can prove a refusal, so the library has to know the rules itself.

**The fix.** It applies RFC 5893, and knows which characters Unicode 15.0.0 lacks (js/owner/unicode.js). It uses that table while the roster names that version.

**The cost.** About 7 kB of script. A roster that names a later version needs a further table.

**The test.** `TestALetterThatOnlyTheBrowserKnowsIsRefusedAtOnce` and `TestThePageKnowsTheOperatorsLetters` in internal/gateway/web, and js/test/names.test.js.
