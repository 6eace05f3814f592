# A mirror could prove an old version of the bills fresh

**It is fixed.**

**Found by** a model that reviewed the core.

**How it showed.** Half a minute after a sheet of bills had reached the ledger, a mirror with an older checkpoint showed that the bills' name had never been claimed, with nine operators' word that this was fresh.

**The cause.** Statements list what an operator has endorsed. A sheet is filed without an endorsement, so no statement had an exception for it.

**The fix.** `Signer.NoteWinners` stores a list of winners and tells the witness, and both the draw and the filing of a sheet go through it. It is stored as well as told, or a restart between signing the checkpoint and reaching it would forget the sheet. The referee now asks each signer of a checkpoint about the records that it adds, whether or not anybody has endorsed them.

**The cost.** The sheets are written to the log once an hour.

**The test.** `TestBillsAreExactBesideKillsAndLostDisks`, in internal/lab/sim, and the mutation "filing bills behind the witness's back".
