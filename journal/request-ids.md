# A request is saved exactly if the history has its id

**The problem.** Every writer has to answer "was that my write?" after a kill, a timeout or a race. A record said nothing of who had asked for it, so nine mechanisms guessed:
randomised signatures, a `; write` comment in the data, four kinds of file in the home, a mark on each signature of a draft, a search of the history for a like change, and the stamps of dynamic updates.
Each covered some keys and some commands. What none covered stayed open as [three](bugs/agent-key-twice-saved.md) [wrong](bugs/saved-claim-called-lost-on-retry.md) [answers](bugs/from-crosses-a-rescue.md), and one `--job` word that was given to two files made both changes again.

**The decision.** A record of format 2 has eight bytes that name its request. They are random, or the start of the SHA-256 of a word of the caller's. Package `owner` stores one entry for each request, which is *signed*, *decided* or *reported*.
Two runs with one word either see each other's record or race for one version, so they make one change from any machine. The entry only spares a search, and keeps a signed record from being overtaken.

| Question | Choice | What else was considered |
|---|---|---|
| Does the id hash the key too? | No. The record must instead be signed by one of the caller's keys. | With the key in the hash, a stranger can still copy the id into a claim, since keys and words are guessable. So the signature has to be checked in any case. And without it, the files of older homes, which are named by the hash of their word, convert by a rename. |
| What if one word is given to two changes? | They are two requests, since the word is hashed with what is asked. | Refusing the second needs the first to be found, on whichever name. Taking them for one would call a change saved that never was. |
| A row that is corrected, and then corrected back, in one job | It is the first request again, and is told its old version. | 95d457b7 wrote it anew, by keeping only a job's last row. That is what made a retry of two files repeat both. No rule can serve both, and a repeated write does more harm. |
| How far back is an id sought? | 256 versions from servers, besides those whose certificates the home has. Beyond that the command wants `--from`. | An owner can make a history of any length, and servers give histories out more slowly than they take writes. |
| A second caller of Go's `Set` with the same change | It succeeds, with `Outcome.Duplicate`. | `LostError` would be exact, but the same call made again after an unknown outcome has a new id, and would lose to itself. |
| A registry that has yet to be amended | Signatures are still randomised, in one branch of the client. `--job` for a single command, and `--from` with a key in an agent, are refused. | Without that branch, two racing runs with a key in a file would both have been told "Saved", from the upgrade until the amendment. |

**What stays.** A run with no word and no `--from` is a new request. So a transfer or a release is still refused if the history shows that these keys have made that change before.

**What went wrong on the way.** A claim that was repeated from another home, after the name had been sold and bought back, was told version 3: the client looked at the name's state before it looked for the id. A test of the new rule found that.

## After a rescue

`ark renew` used to put lost writes back. To keep their versions free, every command and gateway refused to write while its home had such a certificate, `--give-up` lifted that, and a write waited for the names that it referred to. Each of those guards had a race with other homes.
Now a lost write is only named, with the `ark submit` that sends it again, and its references [lapse by themselves](references.md) if a stranger has taken their names.
To lose fewer, whoever finds the registry silent offers its newest certificates to any operator that has halted.

The bound of 256 versions, the rule of the caller's own signature and the want of any guard after a rescue each proved to be a bug. See [whether a request has run](has-it-run.md).
