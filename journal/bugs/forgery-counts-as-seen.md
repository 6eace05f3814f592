# A version that retired keys had made up went on counting as seen

**Found by** [the first attacker outside the core](../attacks-on-the-fixes.md#outside-the-core).

**How it showed.** By reading, and then in a test. Retired keys answer one `ark lookup` of a user who has only the genesis file, with a version that they have made up. An honest server then brings the changes of roster. From then on:

- if the forgery had the number of the true version, `ark set` overwrote data that nobody had seen, and `ark list` had no comment;
- `ark watch` said nothing of any true version up to that number, a theft included, although its help says that silence means no change;
- after a high number, `ark set` failed for good with the advice to run `ark lookup`, which never lowered the number.

**The cause.** The home noted only the highest number that it had seen. Nothing judged that again.

**The fix.** The note has the record's digest too, and a fresh lookup or a new write replaces it, whatever its number. `ark watch` reports a version that the registry does not have as given up, and then the name's whole history.

**The tests.** `TestAVersionThatRetiredKeysMadeUpDoesNotCountAsSeen` and `TestSetReplacesNoDataInWhosePlaceAForgeryWasSeen`. They write the note as such a lookup would, and run no forgers. `TestANoteWithNoDigestStillCounts` has an older home.

**The cost.** An older `ark` reads the new note as none, and so asks for a lookup before `ark set`. A lookup that ends after a write from the same home may note the version before, with the same result.

**Tried against it.** First by its author: a stale lookup and a resumed write, which may both be out of date, do not lower the note.

A second reader ran real processes for 70 s, with four users of one home who added, set, reverted, released, claimed and looked up, and killed over a quarter of their commands. `ark watch` reported each of 273 versions once and none as given up, and no saved `add` was lost. That had no forgers either.

**What is left.** A note from an older `ark` has no digest until the next lookup. `--from` names a version by its number alone.
