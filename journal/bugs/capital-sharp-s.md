# The page and the command took one spelling for two names

**How it showed.** A tester of the clients suspected it. `STRAẞE` was `strasse.ark` to the Go client and to Node 20, and `xn--strae-oqa.ark` to the page in Chromium.

**The cause.** UTS #46 mapped `ẞ` to `ss` until Unicode 15.0, and has mapped it to `ß` since. The JavaScript uses the tables of whatever runs it.

**The fix.** Both refuse that letter, and the Go client says to write `ß` or `ss`. Choosing one would have sent some owners to another name than the one that they had claimed with the same spelling.

**The comparison.** Every code point was tried alone, between Latin letters, between Hebrew letters and after a virama, in Go, Node 20 and Chromium. No other gave two different names. Some are refused by one and accepted by another, since their tables differ in age,
and since the JavaScript leaves IDNA2008 to the operators. The Python verifier takes only canonical names, and maps nothing.

**The tests.** `STRAẞE` in `TestCanonical` and in `js/test/vectors.test.js`.

**The cost.** That letter cannot be typed in a name. Every name can still be reached.
