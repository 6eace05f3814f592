# Editing a TXT record in the form joined its strings into one

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A record of DNS-SD, such as `TXT txtvers=1 path=/a`, was saved as one string.

**The cause.** The field showed unquoted strings just as it shows one string with spaces.

**The fix.** The field shows plain text only if saving that gives the same string again, and otherwise shows each string in quotes (js/page/txt.js). The mirror's mending may not respell a saved value.

**The cost.** None.

**The test.** js/test/form.test.js.
