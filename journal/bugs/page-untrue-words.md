# The page said several small things that were not true, and left others unsaid

**It is fixed.**

**Found by** a tester, a model.

**The fix.** Each has its own:

| The page | Fix |
|---|---|
| said "Nothing was written" when its earlier try was saved | It says what became of each. |
| said that no server had been told of a released name | It says that servers can see the question. |
| kept *Yours* green for ever | It turns grey after 30 s. |
| did not follow a transfer in its list | It looks the names up, and asks the index, every 30 s while it is in view. |
| showed no outcome after *Back* | It returns to the owner's tab when a write ends. |
| left out a manager's invalid lines in silence | It lists them. |
| showed the errors of `fetch` and of the JSON parser | The library puts them in plain words. |
| refused `。` in a name, and a key file whose line was wrapped | It takes both. |
| let a tab close during a write | The browser asks first. |
| dropped *Save it first* when another key was opened | Only that key ends it. |

For an encrypted key with no .pub file, `ark` points to `ark pubkey`. The page also refuses to hand a name to other keys while [it has a manager](transfer-keeps-the-manager.md).

**The cost.** A lookup of the list, and two requests to the index for each key, every 30 s.

**The test.** tabs_test.go and `TestAManagerIsAppointedShownAndDismissed` in internal/gateway/web, and keys.test.js, names.test.js and owner.test.js in js/test.
