# Go, JavaScript and Python differed on which typed names can be claimed

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** They differed on `öl--shop`, `é--shop`, `例え。ark` and `24שעות`.

**The cause.** The operators find a label's third and fourth places by bytes, and Python by characters. JavaScript took `.ark` off before mapping, and left the rule for right-to-left text to the URL parser.

**The fix.** The operators' rule stands, since names have been registered by it. Python counts bytes, JavaScript maps the full stops and applies RFC 5893 itself, and Go takes a final `。`.

**The cost.** None.

**What is left.** Of 847,104 generated names, neither library takes one that Go refuses. Each still refuses, with an error, some names with letters that its platform's tables lack: 595 under Node 20, and 13,293 with a package idna of Unicode 14.

**The test.** All three read record/testdata/typed-names.json: `TestTypedNamesAreJudgedAsInTheOtherLibraries`, js/test/names.test.js and python/tests/test_spelling.py.

**A second comparison.** A tester, a model, tried 158,235 other spellings, which were not kept. Python accepted 219 that Go refuses, and JavaScript refused 327 that Go accepts. A new set of 401,655 showed these faults, which are fixed:

- JavaScript refused a name with an invisible character after `.ark`, as a pasted one may have.
- JavaScript took 83 names with a misplaced joiner, since Node judges only a name's first.
- Go took `xn--é-` for `é`.

Python's `claimable` took none that Go refuses. Its `canonical` is for reading, and lets any well-spelt `xn--` name pass, as Go's `Readable` does. That may explain the 219. The platforms' tables are [still open](libraries-refuse-rare-letters.md).
