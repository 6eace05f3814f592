# Five seated signers passed for proof that a checkpoint is true

**It is fixed, by [giving up a promise](#the-second-fix-no-exception).** The first fix, which the next sections describe, left a hole, and has been deleted.

**Found by** [the ninth attack](../attacks-on-the-fixes.md#the-ninth-on-laggards), in the simulator and on servers in one process. The fix for [stale-between-keys](stale-between-keys.md) had opened it.

**How it showed.** A retired key and the liars led four operators that had been cut off to certify another ledger. One liar showed that long after all had healed.
A stale lookup that reached every operator returned the thief's version, since it was the highest. Every audit failed, and so a zone's primary stopped at each start. One that had once copied that ledger stopped when it heard the truth.

**The cause.** A checkpoint counted as true while five of its signers were seated, since one of those is honest. That one had eight. An honest signer shows nothing if it has been misled.

**The fix.** A reader bears with a retired signer only while the shard may still be in the handover from that key. It knows better once it has been handed the change, has heard of the next, or has verified a checkpoint of the new roster.
A home and the web page remember that, and the Go and Python lookups judge each answer by what all the servers have shown. An audit passes over such checkpoints, and a primary starts afresh if its pages have been replaced.

**The tests.** `TestAttackByAnAnswerFromTheLaggardsLedger` in the simulator, `TestALedgerThatALaggardOnceSignedDeceivesNobody` in internal/server/audit, the vectors whose names begin "no statements",
and a test each of the page and of the Python lookup.

**The cost.** A reader that knows better gets no stale answer from a server that has no checkpoint since the change. That includes one that is handed the change during the handover. A home has an empty file for each shard and roster. One that has followed a forged chain keeps those too, and so may refuse stale answers in later handovers.

## What the first fix left open

A reader that has only heard of the change, and reaches none of the operators that have gone on, still takes the false ledger for authentic. It never takes it for fresh.

Let four operators be down, and a fifth be between its old key and its new one. The other eight know of the change, and show a checkpoint that they and the old key have signed. P11 promises an answer.
Now let those eight be four liars and four laggards, who have been shown the same change, and let the other five be out of the reader's reach. The reader gets bytes that it cannot tell from the first, so it must take both or neither.

To take neither would bring back stale-between-keys, which needs no liar. To take both gives the attacker little that it did not have. Unless that reader heard an honest server during the handover itself, the liars could have kept the change from it, and
[passed the same ledger off as fresh](../../docs/security.md#retired-keys).

`TestAReaderThatHasOnlyHeardOfAChangeRefusesTheLaggardsLedger` in the simulator showed it.

**A race in the fix.** The end of a handover was made known first and stored afterwards, so a command could act on it, and exit, with nothing stored. That made the test of that memory fail once on busy cores. It is now stored first,
and other checkpoints wait for that write, once for each shard and roster. Both tests went with that memory, in the second fix.

## The second fix: no exception

The argument above is sound, but it assumes that an answer is owed even between a seat's two keys. That promise was our own, and a wrong owner is worse than a refusal. So a checkpoint of a roster that has lost a key
is refused in every answer, fresh or not, in Go, JavaScript and Python. All that remembered the end of a handover went with the exception: a field of `client.Config`, four methods of the verifier, a file for each shard and roster in a home, and the page's storage.

Three things turned up in taking it out.

- **The audit had the same hole**, and through it `ark zone` and a zone's primary: they took a checkpoint with five seated signers unless they knew better. They pass over every retired one. A primary's pages stand again once a checkpoint of the new roster covers them,
  so a change of key costs neither a second audit of every page nor a full transfer to the secondaries.
- **With every true answer refused, a liar's checkpoint 0 would have been the only one left**, and a stale lookup would have called the name unclaimed. It is dropped whenever any server shows a retired checkpoint.
- **An ordinary handover has a gap of a second or so**, in which every stale lookup would fail. The client asks again, as it does of a server that is catching up.

**The cost.** If an outage begins between a change of key and the new roster's first checkpoint, a reader who knows of the change gets nothing until the outage ends. [A narrow exception](no-read-between-keys.md) has since been made for stale lookups.

**An option that was not built.** A draft of a change could name a recent checkpoint of each shard, for the offline keys to sign. That would keep both promises, but every server would have to keep that old tree of names.

**The tests.** `TestAReaderThatHasOnlyHeardOfAChangeRefusesTheLaggardsLedger` in the simulator; `TestAReaderThatWasHandedAChangeOfKeyReadsNothingUntilTheNextCheckpoint` and `TestALiarCannotCallANameUnclaimedWhileTheOtherAnswersAreRetired` in client;
`TestPagesFromBeforeAChangeOfKeyStandOnlyOnceTheNewRosterHasCertifiedThem` in internal/server/audit; and the vectors whose names begin "no statements".
