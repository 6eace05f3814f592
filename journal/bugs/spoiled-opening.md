# Stray bytes in the file `opening` kept an operator from starting

**Found by** [a tester of the fixes](../testers.md). It came with the fix for [another-log-in-place](another-log-in-place.md), which brought that file.

**How it showed.** With `opening` full of random bytes, the next start failed with "unknown format", and the operator stayed down until a person removed the file.

**The cause.** A file whose first line cannot be recognised may be another program's, and so stops a server. But this one is only a note, which counts as blank when it is missing or damaged in any other way.

**The fix.** `opening` counts as damaged unless it begins with "ark", as it would in any release. A damaged one is now set aside at the start, where it used to be written over.

**The tests.** `TestAnOpeningThatIsSpoiledBeyondRecognitionIsSetAside` fails without it, with that same error. `TestAnOpeningOfALaterReleaseIsLeftAlone` guards the other side.

**The cost.** That one start lacks this sign of a restored log, as it does after any other damage to the file. Every other file that is damaged beyond recognition still stops the server, on purpose.
