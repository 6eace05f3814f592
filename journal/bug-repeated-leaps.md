# Retired keys can fill a deceived operator's disk

**This is open.** A tester of the fix for [shorter-checkpoint](bug-shorter-checkpoint.md) found it, in the simulator. It is older than that fix, and has not been tried on real processes.

**How it shows.** An operator has been cut off while a quorum's worth of keys retired or lied, and has been led onto a forged ledger. A liar then offers it a later checkpoint whose pages are more, and do not follow from its own.
In 30 simulated seconds it made 12 leaps, which took its disk from 57 kB to 43.6 MB. With the last page served whenever it was missing, its files went from 18 to 520.
It did not stop, and came back once it had heard of the changes of roster. No answer was wrong.

**The cause.** Each leap first stores the offered state, which the forger can pad. The ledger finds that the pages do not match, sets the new ones aside in a file, and asks for them again. Nothing remembers that this has failed, and a leap that fails trims nothing.

**What has been tried.** Nothing yet, for want of time. The operator could remember that a target has contradicted its ledger, and ignore such offers until the roster advances, as it does those that add no pages.
That needs care. Pages that an earlier forgery has left beyond the ledger's checkpoint give the same mismatch, and fetching them again is then how a true checkpoint is reached.

**The test.** `TestALongerForgeryDoesNotFillADeceivedOperatorsDisk` in the simulator is expected to fail.
