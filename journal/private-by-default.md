# Which lookups hide a free name by default

## The problem

A plain lookup shows every operator enough of a name's hash to guess the name, and claim it first. [The private lookup](private-lookups.md) prevents that, and the commands used it. But in the libraries it had the longer name,
and the first example of each README made the plain call. RDAP, which is how most software asks whether a domain is free, passed the hash on too. So the careless call was the one that lost a name.

## The options

| Way of asking | Choice | Why |
|---|---|---|
| JavaScript and Python, one name | private | It adds two small requests and about 15 kB. |
| The same, a list | private | Among 100,000 names a list stays above the aim of 1,000 a second. In a far larger registry it does not, so a program that reads its own names says `reveal`. To leave lists open would have made `lookup` and `lookupAll` differ in safety. |
| HTTP with no nonce, `/records` and RDAP | private from the operators | The caller takes the mirror's word already, and the mirror reads the branch from its own ledger. The mirror itself still sees the name, which only a library can prevent. |
| HTTP with a nonce, and `/v1/lookups` | unchanged | The caller asks for the operators' statements on that very hash. |
| Go's `Lookup` and `LookupAll` | unchanged, after [a trial](bugs/lookup-shows-a-free-name.md) | A `Result` carries a proof of freshness that others can check, which a private absence lacks. The DNS gateway and every mirror's API are built on them, at up to 300,000 lookups a second, and a branch is twenty times the bytes of an answer. The manual asks "is it free?" only with `Available`. |
| DNS | unchanged | A query crosses resolvers in the clear, so the gateway cannot keep it secret. |

A set of the names that a client has seen claimed would spare the check on a second lookup. It was left out: `reveal` does the same with no state.

## What it took

Over HTTP each request for leaves was priced as the largest reply, 300 KiB, of an address's 8 MiB a second. By that price the new default would have held a JavaScript program to 13 lookups a second.
A request pays 16 KiB for each branch of the usual depth, and the rest afterwards if the reply was larger or the caller hung up.

## Memory of rosters

Go remembered changes of roster in the command's home, and Python and Node did not. Both do. A home that cannot be used gives a warning and no error, since a call that failed would only turn to a server that hides the change.
Each language keeps files of its own there, because the three verifiers share no code, and so should not depend on each other's files.
