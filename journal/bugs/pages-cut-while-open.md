# A server exited when its file of pages was cut short while it ran

**Found by** a tester of the core, and then shown on a real mirror.

**How it showed.** The mirror noticed the missing page, fetched it, and exited with a bare "unexpected EOF". Operators mend their ledgers with the same code.

**The cause.** To mend a page, the ledger first reads the bytes that it will replace, so as to set them aside. An open file remembers its size, so that read went beyond the end.

**The fix.** An end that has been cut off reads as zeros there, as a bad sector does. Each missing page is then fetched when it is first needed, or at the next start. The same mirror went on answering.

**The test.** `TestAFileOfPagesThatIsCutShortWhileItIsOpenIsMended`.

**The cost.** Nothing.
