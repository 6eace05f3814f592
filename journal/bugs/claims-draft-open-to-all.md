# Every user of a machine could read the name in a claim's draft

**It is fixed.**

**Found by** a tester, a model, by reading.

**How it showed.** `ark claim --propose` and `ark sign` both left the draft with mode 644, whatever the umask. Whoever read it could claim the name first.

**The cause.** All JSON files were written as public.

**The fix.** A claim's draft has mode 600, and `ark sign` keeps a draft's mode.

**The cost.** A signer who is another user of the same machine needs a copy, or a `chmod`.

**The test.** `TestOtherUsersCannotReadTheNameInAClaimsDraft` in internal/cli/own.
