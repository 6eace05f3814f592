# With a key in an agent, two machines that race with one transfer, release, claim or raw `set` are both told "Saved"

**Found by** a model that read the documents.

**How it showed.** Two homes ran `ark set --raw` with the same data and `--from` at once. Both exited with 0. One version was made.

**The cause.** An agent signs alike each time, so both send the same bytes. Only zone data has room for the random comment that tells other changes apart.

**What was tried.** [A patch](../../experiments/identical-requests) tells neither run "Saved". The test still fails, since it wants one winner. Even a lone `ark release --from 1` with such a key exits with 11, so no script could take such a lock at all.

**Why no client can cure it.** The request fixes every signed field: a release has no data, and raw or transferred data must keep its bytes. Ed25519 gives no second signature to anyone who lacks the secret.
So a run that has a twin sends and gets what a lone run does, and must be told the same. One seat's word on who came first may be a lie. Nine seats' word would be a second vote, which each must store, and which twins can split so that neither wins.

**The cure.** A record has [the id of its request](../request-ids.md), so no two runs sign the same bytes.

**The test.** `TestOfTwoRunsThatSignOneRecordInAnAgentOnlyOneIsToldSaved` in internal/cli/own.
