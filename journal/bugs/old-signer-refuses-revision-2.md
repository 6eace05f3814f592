# The manual did not say that offline machines need this release to sign revision 2

**It is fixed,** in the manual. A tester, a model, found it.

**How it showed.** `ark roster sign` of 691265f4 exited with 8 on the draft for revision 2, and said that `15.0.0+2` is no version of Unicode. Nothing was lost.

**The cause.** That release refuses a draft with rules that it does not know, as it should. The steps upgraded only the operators.

**The fix.** [The steps](../../docs/operating.md#to-a-newer-revision-of-the-rules) name the offline machines too. No code has changed, and there is no test.
