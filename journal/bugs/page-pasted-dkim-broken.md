# A DKIM key that was pasted into the form was saved with its parentheses, quotes or backslashes

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `( "v=DKIM1; " "p=…" )` and `v=DKIM1\; p=…` were saved letter for letter, in silence.

**The cause.** Any value that did not begin with a plain quote was taken for plain text.

**The fix.** Strings in parentheses or in curly quotes are read as strings, and `\;` as a semicolon. A whole record, or a key with stray quotes or parentheses, is explained beside its field.

**The cost.** A text that really has `\;` must be typed in quotes.

**The test.** js/test/form.test.js.
