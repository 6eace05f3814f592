# A statement names the seats' holders

**The problem.** A rejoin voided a seat's old votes and marks, but [not its statements](bugs/old-process-signs-stale-answers.md). Installed clients had to keep working, so the format of an answer could not change.

| Option, weighed on paper | |
|---|---|
| A lease: sign only after hearing eight peers lately | Safety would rest on the rates of clocks |
| The mirror puts the lives into its question, and operators sign only if they agree | It would protect installed clients too. But liars can rejoin twice a second, and each time the questions under way would fail and be asked again |
| The question names a checkpoint, and operators sign only near their own | A laggard could not vouch, and each rejoin would have to wait out the margin |
| Each statement has the Lives, as a report does | Lives begin at 0 in each epoch, so statements of two epochs could not count together, and lookups would stall at every change of roster |
| **Each statement has, for each seat, the checkpoint of its last request or grant** | Chosen. That number outlasts epochs. Two honest operators differ only about a seat that is rejoining, so nine honest statements count together, whatever liars do |

The numbers travel as exceptions for the ask after the last. A reader of 344c211f looks up only its own ask, so it passes over them. A mirror of that release rejects a statement with such an exception, which is why they begin with revision 4. A flag by which new mirrors ask for them would have kept the old ones running. But readers would then have had to demand them, by the revision, and every statement would have needed a mark.

A liar can say that every other seat has been replaced. So the reader looks for any nine without a clash, and the mirror sends only those. That search has at most a few hundred steps among 16 seats, and is skipped when all statements agree.

## What the checks found

**The first rule was wrong.** It had each process state its own grant, whatever it knew. The model broke it in 12 steps: the old process itself helps to let its replacement in, and is then the only honest seat that the two nines share. So a process that knows of a later holder of its own seat signs nothing.

**The first build was needlessly hard.** It followed the drains, as the model does. After a restart an operator may have drained for a request that it has yet to execute again, and so had to say "unknown" for that seat. The scripted attack on that case could not be staged. An operator signs a checkpoint only once it has the one before, and the granting checkpoint needs nine signers of its own. Those are the nine who know, and what they have signed is on their disks. So the witness is told just before a checkpoint is signed, beside the handover, and "unknown" is gone.

A list of losses needed no change. It is signed only for a block that the operator executes, and the old life executes none after the new one's birth.
