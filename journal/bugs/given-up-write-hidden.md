# After a rescue the owner's commands hid a write that was given up, or called it saved

**Found by** a tester of the clients, with 13 operators and a rescue that gave up writes.

**How it showed.** In three ways.

- The owner's next write took the same version, and replaced the certificate of the one that was given up. `ark renew` then said that all was well, and the only copy of that write was gone.
- A command whose write another had finished was run again, and said that its change was saved.
- `ark set --from 2`, by an owner who had read the version 2 that was given up, replaced another machine's version 2 unseen.

**The cause.** All three knew a record only by its version, which a rescue may give to another record.

**The fix.** The certificate of another record is set aside as `N.DIGEST.cert`, where `ark renew` finds it. The note of a finished write holds its record, and in a registry that has been rescued the command asks whether that still stands.
If it does not, a claim is made anew. Any other command says so and exits with 3, once, since the version that it was meant for may be gone too. `--from` goes by the digest, if it names the version that was last seen in that home.

**The tests.** Those of internal/cli/own/rescued_test.go. `TestARepeatedCommandIsNotAppliedAgainIfARescueHasKeptItsWrite` is the control, and the others fail without the fix.

**The cost.** In a registry that has been rescued, such a repeated command reads the name's history back to its own version. An earlier build takes the longer note for a damaged one, and asks the owner to remove it.
`ark renew` exits with 3 until the owner removes the certificate that was set aside.

**Tried against it.** A second tester, with 7 operators, found two faults of the fix. Neither lost anything.

- After `ark add --from 1` had made a new version 2, `--from 2` from the same home was refused, since the home still remembered the version 2 that was given up. A write that is saved with `--from` now takes the place of a sighting of its number,
  so `ark set` counts it as seen too. The refusal no longer advises `--force`, which cannot be given with `--from`. The test is `TestAChangeFromTheHomesOwnVersionIsSavedThoughAnotherOfThatNumberWasGivenUp`.
- `ark renew` went on advising to make the change again after the owner had done so. It cannot know that, so it now says to make the change if it is missing, and then to remove the file. The test is `TestRenewSaysHowToStopItNamingAWriteThatWasGivenUp`.

**What is left.** `--from` is only a number, so it cannot tell two records apart unless the home last saw that very version. To refuse a version that the home has not seen would stop every script with a new home, for good, after one rescue. [The guide](../../docs/owning.md) says to read the name in the same home. A note that an earlier build has left has no record, and is believed as before.
