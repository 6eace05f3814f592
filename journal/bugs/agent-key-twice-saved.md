# With a key in an agent, two machines that race with one transfer, release, claim or raw `set` are both told "Saved"

**It is open.**

**Found by** a model that read the documents.

**How it showed.** Two homes ran `ark set --raw` with the same data and `--from` at once. Both exited with 0. One version was made.

**The cause.** An agent signs alike each time, so both send the same bytes. Only zone data has room for the random comment that tells other changes apart.

**Why it is open.** Both clients send the same bytes and get the same certificate, so no change to a client can tell them apart. A seat could say which came first, but may lie. A random field in the record would do it, at the price of a second format for ever, a new version of the protocol, and an upgrade of every reader. That was not tried.

**The test.** `TestOfTwoRunsThatSignOneRecordInAnAgentOnlyOneIsToldSaved` in internal/cli/own, which is expected to fail.
