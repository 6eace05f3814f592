# A JavaScript claim that had left could be called refused

**Found by** a tester of the fix for [slow-claim](slow-claim.md), by reading.

**How it showed.** A claim signs again after a change of roster. If its key then failed, as a token does that has been unplugged, the call threw a `RefusedError`, although its first record might be saved.

**The fix.** Once a record has left, a failure to sign is an `UnknownError`.

**A second fault, from the same reading.** The page removed the one key under which earlier builds store the changes of roster. A saved page of such a build, in the same browser, then forgot them. That key now stays.

**The tests.** "a claim that has left is not called refused because its key then fails to sign again", and "a saved page of an earlier build still finds the roster that it has stored".

**The cost.** The outcome is called unknown even if the first record has surely lost.
