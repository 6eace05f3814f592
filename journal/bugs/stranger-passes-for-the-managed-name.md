# A stranger had a name's edits judged as another's

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** A stranger claimed `vinyl.ark`, listed the public key of `vinyl-records.ark` beside its own, and included that name. `ark pin --next` there then published the stranger's key, and other edits could be refused.

**The cause.** A shared key was taken for consent, but anybody can list any public key.

**The fix.** The manager's key must have signed a version of the shorter name that includes it. Only a history of up to 1,024 versions is read.

**The test.** `TestAStrangerCannotPassForTheNameThatAnotherManages`.

**Its script** now cannot tell, since a claim refuses its pin for a host with no address. With an address added, it passes.
