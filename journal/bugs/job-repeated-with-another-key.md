# A job that was retried with the owner's other key handed the name over again

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Either of two keys could sign for a name. `transfer --job` was saved with one, the name came back, and the retry with the other key transferred it again.

**The cause.** A record with the request's id counted only if the caller's own key had signed it. Any other was taken to show that the request had never run.

**The fix.** One function says [whether a request has run](../has-it-run.md). The record counts if the owner that authorised it has one of the caller's keys. If it has none, as after a change of key, the answer is "cannot tell", and nothing is written.

**The cost.** A new owner who gives the very word and command of a former owner is refused, and needs another word or `--from`.

**The test.** `TestAJobIsNotRepeatedWithAnotherKey` and `TestEachRequestHappensOnceWhateverIsRetriedWhereAndWithWhichKey` in internal/cli/own.
