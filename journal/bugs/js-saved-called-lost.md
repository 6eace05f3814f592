# The JavaScript library called a write lost that it had saved

**Found by** a tester of the clients.

**How it showed.** `client.transfer` with a key in upper case, or with a threshold as text, saved the transfer and then threw a `LostError`. So did `set` if its caller used the buffer again during the call. The page passes none of those.

**The cause.** The certified record was compared with the caller's arguments, and not with the record that had been signed from them. `claim` and `reclaim` did the same.

**The fix.** An outcome is compared with the signed record. A claim may sign several, so it first copies its arguments into the form that a parsed record has. A threshold such as 1.5, which was rounded down in silence, is refused.

**Elsewhere.** Go's types have one spelling for a key and a threshold. The Python does not write.

**The tests.** In `js/test/owner.test.js`, those that say "that is saved is not called lost", and "a threshold that is no whole number is refused, and not rounded".

**The cost.** None.
