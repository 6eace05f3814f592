# `ark list` gave away the name of a claim that had no place yet

**Found by** the review of d98578b, in its part on writing.

**How it showed.** After a claim with an unknown outcome, or a drafted one, `ark list` and `ark watch` looked the name up, which shows the operators that it is wanted.

**The cause.** The name was noted as the user's before it had been claimed.

**The fix.** Such a name gets a note, `wanted`. Both commands leave it out, with a message, until the home has a certificate for it or the user has looked it up.

**The test.** `TestListDoesNotShowANameWhoseClaimHasNoPlace`.

**Tried against it.** A second reader followed every way by which a name gets on the list. A claim that is killed or refused never does, and `ark request` is for a name that has an owner.

**The cost.** A machine that only signed the draft needs one `ark lookup` before it lists the name.

**An independent attack.** By reading, it tried a kill between the two notes, and other commands while a claim is pending. The note `wanted` is written first, and those commands send the sealed claim before they look anything up.

**A later attack** read `list`, `watch`, `renew` and `submit` beside a claim that is drafted, timed or pending, and found no lookup of its name.
