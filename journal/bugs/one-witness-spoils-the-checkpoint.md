# One witness made the mirror's checkpoint unreadable

**It is fixed.** It was found by a tester, a model.

**How it showed.** A witness sent base64 without its padding, and readers refused the whole note.

**The cause.** The mirror checked the reply only against a pattern.

**The fix.** It parses the reply with the readers' own library. Lines under the mirror's key, or under one that another witness has used, are left out with a warning.

**The cost.** The mirror has no witness's key. So it cannot tell which of two lies, and leaves both out. A false line under the key of a witness that has not answered since the mirror started still passes.

**The test.** `TestNoWitnessSpoilsTheCheckpointForReadersOfTheOthers`.
