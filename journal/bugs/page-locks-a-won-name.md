# The page would not open a name that its key had won, while the allowances were empty

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A tab was closed while its claim waited for a draw. The claim won. Sending it again ended with "Not known", and no editor.

**The cause.** The JavaScript client learnt a claim's outcome only by making it again. [That had been fixed only in Go](won-name-locked-by-the-allowance.md).

**The fix.** A repeated claim that is turned away for the allowance, or before an opening, reads its name privately. A program marks a repeat by the option `earlier`, as the page does.

**The cost.** One private lookup for each such claim. An outcome that is read has no certificate.

**The test.** `TestAClaimThatHasWonNeedsNoAllowanceInThePage` in internal/gateway/web.
