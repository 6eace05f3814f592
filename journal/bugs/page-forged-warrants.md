# One liar froze the page for half a minute

**Found by** the review of d98578b, in its part on writing.

**How it showed.** A lying seat's mirror listed 19,000 forged warrants, and the page checked the signature of each.

**The cause.** Nothing bounded the checks of one list.

**The fix.** A list is dropped after 64 forged entries. An honest list has none, so it costs nothing.

**The test.** `js/test/warrants.test.js`.

**Tried against it**, by reading: true warrants cost one check for each seat, and entries that are expired, of no seat or unreadable cost none. A rival change of roster in the same reply ends that reply after two changes.
