# `ark submit` called a claim saved that it knew a rescue to have given up

**Found by** a tester of the clients, by reading. It was then shown with real servers in one process, and not with a paused command.

**How it showed.** A drafted claim was certified, and a rescue gave it up before the command's lookup. That lookup brought the news, and showed that the name had no owner. The command still printed "Saved", stored a certificate that no longer verified, and exited with 0.

**The cause.** `ark claim` verifies its certificate again after that lookup, and `ark submit` did not.

**The fix.** It does so too, and exits with 7. The write stays pending, so the same command sends it again.

**The test.** `TestADraftedClaimThatItsLookupShowsToBeGivenUpIsNotCalledSaved`.

**The cost.** The command also exits with 7 if a signer's key is retired in that moment, and must then be run again.
