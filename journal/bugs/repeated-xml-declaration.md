# Each XML declaration in an EPP frame decoded the rest again

**It is fixed.** It came with [the EPP gateway](../epp.md), and was never released.

**How it showed.** A frame with two declarations of ISO-8859-1 was taken, with its text decoded twice. Each decoding makes two bytes of one that is not ASCII. By calculation, 40 declarations and one such byte, under 2 kB in all, would ask for a terabyte. That needs a client certificate, and no login.

**The cause.** `encoding/xml` calls its `CharsetReader` at every `<?xml … ?>`, wherever that stands. It also allows an attribute twice, of which the gateway read the first.

**The fix.** Both are refused with 2001.

**The test.** `TestWhatTheXMLLibraryForgivesIsRefused`.
