# Every change up to db7e27c

This was the changelog of the first two releases, with a line for each change. Much of it has changed again since: [the changelog](../CHANGELOG.md) says what a user must know today.

## Since d98578b

**If you run d98578b or any earlier build, upgrade.** Under those builds four liars can get two certificates for one version of a name and pass an old record off as fresh, restored disks can fork the registry with no liar at all,
keys that have left the roster can steal a name, and one stranger can exhaust a server. [The journal](bugs/README.md) has each bug.

- **Protocol version 3.** Old files are read, and old signatures stay good. **An upgrade cannot be undone**: an operator's file `evidence` is now in version 3, which earlier builds refuse. Once the roster has changed, operators sign for its [*scope*](../docs/protocol.md#4-batches-and-certificates), a hash that covers what its record says, so that nothing signed on a forged chain of rosters counts on the true one. Only this release verifies those signatures, so upgrade every verifier too. Versions 2 and 3 do not talk, so [all operators stop and then all start](../docs/operating.md#upgrading).
- **Every restart ends an epoch**, in case the disk is an old one, and the operator vouches for no lookup until then. A seat may rejoin three times in quick succession. An operator stops voting on any header or evidence that it has forgotten.
- **Operators put off a change of roster** until every shard has taken up the last, and believe nothing that was signed under an older roster than that. A key that is given its seat again returns by itself.
  An operator with other Unicode tables than the roster names refuses claims, where it used to exit.
- **An epoch lasts for at least 1.2 s**, so that liars cannot keep claims out by ending one after another. In a spell of trouble five leaders in a row are given 4.8 s, so that liars cannot stall a slow network by feigning a quick one. No leader is given more than 9.6 s.
- **Claims are taken only as fast as they are certified.** Beside a slow operator or a slow leader the rest are refused at once.
  A rush recovers after one operator's pause beside liars who mark no claim good, or only a mob's, though [slowly if the mob makes most of the rush](../README.md#known-issues). A small claim gets spare room beside a mob, and displaces no other.
- **An operator bounds what it sends to all strangers together**, by the new setting `reply_bytes` under `[limits]`. By default that is 1 MiB a second and twelve times a seat's lanes. Sources take turns beyond it, and lookups that would draw more than half of it are refused.
  The padding that keeps links warm shrinks with the lanes too.
- **Repairs that nobody waits for give way to owners' updates**, beyond a quarter of a lane. **The Go client passes over a slow server for 8 s at most**, where it was five minutes, so readers return to their nearest soon after an attack.
- **An update that a seat has taken on waits for room** when an epoch ends, where it was refused. Liars can no longer hold a chosen update back while the log stands still, though they can [its successor](../README.md#known-issues).
- **The Go client leaves a seat that keeps outcomes back**, which could make every write take 2 s. A new client does not dial more seats in the first 1.25 s of a slow proof of the roster.
- **A lookup or a history that has used half of its time goes to five operators themselves**, whatever other servers do. Updates outlast a log that stands still by about 23 s, where it was 9.
- **A history can be read over a slow link**, and so a released name can be claimed there. The Go and JavaScript clients wait for a reply that is still arriving, as does `ark status`. Servers that send slowly can cost a history half of its `--timeout`, where it was 2.5 s.
- **A censored name is looked up at five operators sooner**, and their answers count even if liars are quicker with other names. A busy reader no longer closes the connection on which such an answer is coming. `arklab` has `--link`, `--floods` and `bench --outlast`, for [a siege on one machine](../cmd/arklab/README.md#a-siege-on-one-machine).
- **`ark evidence` asks an operator whose relay is silent**, and says that there is none only on the word of five.
- **A client no longer fetches the changes of roster that it has** from every server, which could fill a slow link.
- **`--from 0` is refused**, and so is a record that a Go program has edited in place. A saved draft is not called lost for a late signature.
- **`ark remove` keeps the TTL** of the records that stay. A semicolon that cuts a CAA, URI or similar record short gets the same warning as in TXT.
- **The JavaScript client and the page no longer fetch the whole chain of rosters with every reply**, which stopped them after about 900 changes. They refuse at once to claim a name with an emoji.
- **A call of the Go client waits for no lock** beyond half a second after its deadline. `Client.Certificate` gives the certificate of any version of a name.
- **A stale lookup waits for five seats**, for 3 s at most. `--replace` takes an operator's name before a seat's number, and the `--timeout` of `ark claim --at` runs from the stroke.
- **A request pays for [what it costs](../docs/security.md#what-a-request-costs).** Forged claims are fined, and large records and replies count as several. DNS over TCP or with a cookie has a budget of 250 times `--rate-limit`,
  and the resolver asks no private address. `POST /v1/records` answers 504 for a version that is more than 256 behind. HTTP callers on the mirror's own machine are limited like any others.
- **DNS over UDP without a cookie** has one budget for all strangers together, of 250 times `--rate-limit`. Beyond it, or for an answer of more than 4 KiB before compression, they are told to come back with a cookie or over TCP.
- **`ark rescue plan` refuses** two chains of rosters, a newer checkpoint than any sound ledger has, and fewer than five logs. `--despite-newer-checkpoint` and `--despite-few-logs` override the last two. It also refuses while an outgoing operator may keep an earlier roster going, unless it is given `--despite-outgoing-operator`.
  A newer checkpoint counts even if only an operator's log still knows of it, and the survey then has its number alone. With `--despite-newer-checkpoint` the plan carries over the writes in the sound pages of every `--ledger`.
  Nothing that a retired key could have brought about counts as certified in it. It lists the rivals of such a record, and refuses a ledger with a retired signer that contradicts another checkpoint.
  The order of its files makes no difference, and it refuses certificates of two rival changes of roster.
  It joins damaged ledgers and writes to none, and a survey has the sound frames of a damaged log.
- **`ark rescue sign` needs `--halt-code`**, which `ark rescue halt` shows, so that the plan of a rescue that was called off cannot be signed later. `apply` refuses a plan that was not made from the directory's present halt, unless it is given `--despite-unsurveyed`.
  Surveys are in version 3: if you upgrade during a rescue, halt and plan again, or give that flag for a plan that is signed already. Missing parents of a data directory are made with mode 755.
- **`ark rescue apply` mends the operator's own ledger** from the copies, and says what is wrong with each if none will do. On an operator that has followed a change of roster which the rescue gives up, it says so, and exits with 5.
- **A claim of a released name** is judged by a new lookup if the roster changes meanwhile, in Go and in JavaScript.
- **A command that finishes its own earlier update** says so if others have written to the name since.
- **Damage to a ledger costs one page.** It is fetched and mended in place, also while the server runs, and needs no room for a second ledger. A ledger that retired keys have forged is given up, across a rescue or under a rival change of roster too.
- **Bad sectors in every ledger can be mended.** `GetPages` with a size of 0 gives an unproven excerpt of the file of pages. So can pages that were written to another's place.
- **An operator stores its checkpoint twice**, so damage to `ledger-checkpoint` at every operator needs no rescue. The new file is `ledger-spare`, which earlier builds ignore.
- **Liars who serve pages slowly** no longer hold up an operator or a mirror that is catching up. Nor can they keep an operator behind with one checkpoint after another whose pages they hold back, and a newcomer no longer takes every checkpoint for such bait.
- **The write-ahead log is trimmed** also while a liar keeps repeating a release, and at an operator that only ever resumes. A log from another registry counts as lost memory.
- **An operator that has failed to read its ledger** refuses no claim on the strength of that. Evidence that a liar makes against itself, and copies of writes that no bundle has carried, no longer hold up its loop.
- **The keep recognises more old directories:** a lost machine's disk, a last frame that has gone blank, even after a move or a start that wrote nothing, and a snapshot from before a halt. `ark rescue halt` refuses an operator that has been moved out.
- **A server does not wait for the reader of its log.** It drops lines once 1 MiB is waiting, and counts them in `ark_log_dropped_lines_total`.
- **What a rescue has given up no longer verifies**, also if it was signed under a change of roster with the rescue's own version. Verifiers tell that by the epoch.
- **A rescue restarts each shard 2³⁷ checkpoints further on**, where retired keys cannot have led an operator. Check a plan with the release that made it. An operator resumes from no restart that has a state, as only a forged one does.
- **Retired keys cannot pin a reader, or frame an operator.** These change what verifiers accept, and no format. A lone change of roster yields to a longer rival or a rescue. A reader that is shown two chains which nine offline keys have signed stops,
  until a `genesis.rosters` settles it. Evidence lapses when any key of its roster leaves. Records can be read, as not fresh, in an outage that follows a change of key.
  In Go, store `Verifier.Heard()`. In JavaScript, `follow` takes a whole list, and `heard` and `recall` replace `Client.changes`. The page pins `genesis.rosters` too, and Python reads it and has `lookup --stale`.
- **An operator that has been shown a rival change of roster** no longer takes a peer that knows a later roster for a liar, and so can hear the true changes from it.
- **A command stores a change of roster before it acts on it**, so no kill brings back its trust in a retired key. If it cannot write to its home, it warns and goes on.
- **Made-up hashes cannot keep a mirror from showing a name that was just written**, from however many addresses. The message Statement has a new last field for that.
- **A change of roster has no `later` versions.** Verifiers used to accept and keep them, and no honest server has ever sent any.
- **Browsers** seal a claim only after a fresh lookup has proven the roster, and use a mirror's URL only at or under a host that the roster gives for its seat.
- **Operators refuse a change of roster that can only be a slip**, such as a bad address or key, two seats that move at once, or a wait of over 600 checkpoints before a rejoin.
- **An operator that changes its address** may move as soon as the change is saved. Its peers used to dial the old address until the epoch had ended, which could halt a shard.
- **The models** now have rejoining, old disks, handovers and the trimming of the write-ahead log. [Their page](../spec/README.md#what-is-left-out) lists the rules that they lack.
- **`arkcheck wide`** checks [the numbered promises](../docs/testing.md) on a whole deployment of real processes, and `cmd/arkcheck/everything` runs every check of them.
- **No old answers from a server that can know better.** A mirror or operator gives no answer that is not fresh until it has asked the operators and caught up. One that is cut off answers
  after 3 s, and says how old its checkpoint is: `as_of` in JSON, a new last field of the message Answer, and a new file `ledger-stamp`. A mirror's `/readyz` stays true in an outage, and `/freshz` does not.
  `ark zone` needs answers from 9 operators, and `ark audit` from 5. Mirrors, audits and zones replace a ledger that retired keys have forged, by themselves.
  Audits and zones take `--mirror` as a way to operators that have moved, and fall back on an earlier checkpoint if liars keep the pages of the newest.
- **A version that retired keys made up does not count as seen**, in `ark set`, `ark watch` and `ark list`. The home's note `seen` has the record's digest after its version; an older note is still read.
  The event of `ark watch` for a version that the registry no longer has is now "given up in a rescue, or forged by retired keys".
- **A DNS gateway charges for an answer by its size before compression**, even if it is too large to send, and closes a stranger's connection that leaves 256 KiB unread.
- **A JavaScript claim is sent again if the lookup after it brings a change of roster**, so its certificate is never one that is known to be retired. A server cannot keep a Go client judging false changes of roster.
- **`ark dns --cache` counts the time for which the machine was suspended.** `POST /v1/records` answers 504, and not 422, if it cannot read an outcome. The Python verifier passes over a bad address, and follows operators that have moved.
- **No DNS message takes far more memory than its size.** Compression pointers let a stranger exhaust `ark dns`, `ark updates` and `ark zone serve`.
- **An owner's name server cannot keep `ark dns --upstream` busy with one reply.** The resolver follows 128 records of a chain, and considers 16 servers of a zone. All the replies to one query share 640 KiB of memory.
- **`ark dns --upstream` passes on CAA, URI and AMTRELAY records as they came.** It dropped backslashes from the first two, and failed on the third if it had the D bit.
- **`ark updates` applies no copy of an update that it has refused as too early**, however far ahead it was signed. It keeps those in the new file `early-updates`.
- **A repeated claim exits with 0** if another command from its home has finished it and only edited the name.
- **An AMTRELAY record with a relay and the D bit is refused**, where it was served malformed, and so is a URI record with a backslash. The seconds of a LOC record are exact.
- **`ark updates` applies no update twice after losing its directory**, unless its clock has been set back too. For that it holds back an update whose tool's clock is ahead, and **refuses it beyond ten seconds**, where it allowed five minutes. It keeps the comment of a line whose TTL changes.
- **BIND, NSD and Knot no longer stay on the wrong zone after their primary has lost its disk.** For that a transferred zone has a TXT record at the apex, and `ark zone serve` publishes one edition a second at most. A killed `ark zone --out` leaves no part of a zone.
- **A repeated `ark claim` does not take back a name that was released after its first run.** A pending write's file has two new fields, `already_kept` and `forced`. `ark watch` goes back for versions that it could not read. **`ẞ` is refused in a name**, since clients took it for different ones.
- **`ark lookup --challenge` is fresh even if the text has been used before.** One mirror could replay its earlier answer. `Client.Prove` now makes two lookups.
- **`--import` reads `$ORIGIN example.com` as a whole domain**, although it lacks the final dot. It used to save every record under the wrong host.
- **A slow claim does not undo a release that was made while it ran, and is not called lost**, in `ark claim`, the Go and JavaScript libraries and the page. It succeeds, as the version that it was saved as, and so does an `ark claim` that finishes its own earlier run.
  For that **each claim has a signature of its own**, which any verifier accepts, and a claim of a name with a history reads that history. A key in an agent or a token cannot sign so: its overtaken claim has an unknown outcome, and the libraries' new `Reclaim` and `reclaim` go on from there. A pending write's file has the new field `unique`.
- **A server that runs as root in a user's home does not lock that user out.** A directory that a command of root's makes for its files now belongs to the owner of its parent.
- **A command that is killed as it tells of its earlier run does not make the change twice**, and two tabs of the page cannot take its remembered roster back. The page's storage has new keys, which pages of earlier builds do not read.
- **A command prints its result in one write**, so `| head -1` cannot leave a saved write pending. It exits with 1 if the result cannot be printed.
- **The JavaScript library does not call a saved write lost** for a key in upper case, a threshold as text, or a buffer that was used again. It refuses a threshold that is no whole number.
- **`ark submit` exits with 3 for a claim that only looks like an old version 1**, if the name has another owner or other data by now.
- **The page can undo an edit whose outcome is not known**, and lists a claim as not confirmed even if it was closed before the outcome.
- **`ark genesis import` refuses a directory that holds data.** It used to overwrite pages that had lost their checkpoint. **`ark status` counts only live operators as up to date.**
- **A write that a rescue has given up is neither hidden nor called saved.** Its certificate is kept for `ark renew` when another write takes its version, a repeated command says that it was given up, and `--from` does not take another record for it.
- **A command with `--from N` that is run again exits with 0 if version N+1 is its change**, from any home, and with 7 if that version cannot be read. If N+1 is another change it exits with 3, even if the name is now as it asks.
  A command that has nothing to do no longer exits with 3 because somebody writes while it runs.
- **A repeated write exits with 3 if a rescue has given up the version before it.** It used to exit with 7 for ever.
- **`ark audit DIRECTORY --json` has a field `warning`** if the rosters came from the directory itself. **`ark updates` answers an update that it cannot read as an update**, with FORMERR, and logs it.
- **A rescue's plan says when a listed record may be a liar's invention.**
- **A write stays pending if the command that finishes it cannot store the outcome**, as on a full disk. It used to be forgotten, and so made twice.
- **To [give an operator a new key](../docs/recovery.md#a-new-key-for-the-same-operator), do not go by a new epoch in `ark status`.** The runbook has a sign that a peer's restart cannot give.
- **`ark submit` exits with 7 for a claim if its own lookup shows that a rescue has given that up.** It used to call it saved.
- **A file of pages that is cut short is mended while the server runs.** One address cannot fill all the places in which a mirror waits for certificates. A chain of over 4,096 changes of roster is sent in parts.
- **`ark add` refuses a line that gives another TTL** than the records of its host and type are served with. TXT that is only partly in quotes gets a warning.
- **`--import` asks for `--origin`** if relative records come before the first `$ORIGIN` that could name a domain, or if two different ones come before `@ SOA`. It used to merge a subdomain into the top of the name.
- **Sending a claim again from the page does not undo a release.** The JavaScript library's `claim` and `reclaim` have the options `beforeSend` and `earlier` for that, and the outcome of an overtaken claim has `newest`.
- **A JavaScript claim whose key fails after a record has left** throws an `UnknownError`, and not a `RefusedError`.
- **The Go client announces a change of roster without the whole chain**, which would not have fitted one message after about 315 changes. A command whose memory of rosters is damaged says how to go on.
- **An operator that was down while its peers moved returns by itself**, even if no address that it knows still answers. The peers that dial it send it the changes.
- **`ark audit`, `ark zone` and `ark mirror` ask the mirrors of the genesis file** for changes of roster when they reach too few operators, so they find those that have all moved.
- **The Python verifier follows a chain of over 4,096 changes of roster**, and does not count the time that it takes to verify them against the server.
- **A paused command cannot take its home back to an older roster.** For that the home has files named `heard-*.rosters`, beside the file `rosters`.
- **Even a start that fails bars d98578b from the directory.** Whoever goes back to it with a new directory must delete the keep's `progress`, and `ark operator check` fails until they have.
- **An outgoing operator calls itself `retired` only once five other seats have its last checkpoint.** Stopping it sooner could halt the shard.
- **A shard does not rest while a seat would have to wait to rejoin**, so lowering `rejoin_checkpoints` no longer makes that wait longer.
- **A server that fails no longer exits as if it had been told to stop**, and the line "stopped" names the signal. `ark genesis import` refuses a genesis file that has an import already.
- **One retired key cannot pin a reader to a rival of the newest change of roster**, or get an operator convicted that was only cut off. A reader goes over to the change that retires a key of the other's certificate, and stops if each does.
- **Operators that one retired key has misled return by themselves**, and keep their memory, unless they have certified [a dropped replacement](../README.md#known-issues). For that an operator begins a new roster's first epoch only once eight peers stand there, and a pulse has a new last field, `outset`. A frame of the write-ahead log ends with the scope of its roster, and with the last switch from a roster to a rival.
  A ledger stores no pages that contradict its checkpoint, unless retired keys may have signed that.
- **Operators that were cut off through a change of key no longer lend that key their word.** A lookup that is not fresh bears with a retired signer only until the reader knows that the handover is over. `client.Config` has `TakenUp` for that, and a home and the page remember it.
  Evidence lapses once any key of its roster has been replaced. An operator whose ledger is damaged takes no second end of the roster before its own, for which a frame also notes where its term began.
- **The JavaScript `lookup` takes a name as `claim` does**, and `newAsk` refuses one that is not canonical.
- **A rescue's five logs** must be of keys that have been seated since the checkpoint that it keeps.
- **A handover beside four operators that are down** shows in the log and in `ark status`, and the outgoing key retires even if it crashed at the end.
- **A second rescue does not bring back what the first gave up**, even if an operator that never heard of the first gives a survey.
- **`ark rescue plan --certificate` takes saved lookups too**, and warns of each file whose record the plan does not have.
- **A directory that `init` has prepared for a new key** is no longer called restored because the old key has been started since. The keep has the new file `prepared`.
- **`ark audit DIRECTORY` follows the changes of roster in that directory** if it needs them and too few operators answer. It warns of that, and does not remember them.
- **Every certificate and checkpoint retires when any key of its roster is replaced**, and not only those that the key has signed. `ark renew` replaces a certificate. In Go, `Verifier.Retired` now takes a quorum, and `HasRetiredSigner` has gone.
- **Liars cannot stop a shard** with a bundle that its holders had let go and were given again, or by keeping laggards from a handover.
- **A copy of a directory counts as lost memory from `init` on**, and so does one of d98578b's that has kept its files' times. Use `ark operator move` for a prepared directory too.
  `--despite-newer-checkpoint` finds the sound pages beyond a damaged header. Damage to a file of rosters that held no change stops no operator.
- **Operators that have lost their ledgers do not vouch for an empty registry.** One with a very slow disk is let back in before it is needed. One whose key is given another seat exits, to be started in that.
  `--despite-newer-checkpoint` passes over a copy from before the last rescue.
- **Commands.** No repeated `add`, `remove`, `edit`, `transfer` or `release` from one `--home` undoes what was written after its first run: it stops once, with exit code 3. A repeated `add` or `remove` whose record has lost is made again.
  A command with a later `--from`, with `--propose`, with an added `--force` or with another editor is no longer taken for a repetition.
  `ark watch` reports a rescue that it has missed, `ark roster propose` refuses another seat's name, and files can be written to a FAT stick.
- **A claim leaves only under a roster that is proven to be current.** That costs a new client's first claim one lookup. In an outage a claim now waits unsent, and is refused at its deadline, where its outcome was unknown.
  The Go client judges again all that it holds when the roster advances, and asks around for changes. `ark roster show --out genesis.rosters` saves the changes, and every command reads that file beside `genesis.json`.
  If every address has changed, one current address given with `--mirror` will do too. `ark status` asks a second time if too few operators reply.
- **An operator has a second directory, the keep** (`keep`, by default beside the data), and its data directory the files `stamp` and `opening`. By them it recognises a directory that has been restored or copied, and treats it as lost.
  `ark operator move` moves one on purpose, and `init` refuses a key that has run. The changes of roster are stored in the keep, and a mirror's in its home, before they are acted on. Install the new unit with the new binary, since the old one does not let it make the keep.
- **An operator that votes and has yet to be granted** shows in `ark status`, the metric `ark_operator_unproven` and the alert `ArkOperatorNotGranted`. Wait for the grant between turns of an upgrade.
- **Servers** no longer allocate 6 GiB at a start, and ask for huge pages only for `reserve_mib`. They are started again after a panic, leave no core dump, and outlive the reader of their log. The image knows its version.

## Up to d98578b

- **Names.** Claim, set, transfer and release, with owners of up to 8 keys and offline signing. An edit names the version
  that it was made from, and fails if the name has moved on. In the Go client, a nil error means that the write is yours.
- **Clients.** A write goes to the nearest seat, and to at most four more if that one is slow or refuses. Every claim is sealed, one that was signed offline too, and has no waiting period.
  A client that stays sends each write once, and leaves a seat that sits on writes. Connections are made when they are needed: two for a reader, and two for most writers.
- **Owners.** Keys with checksums, with passphrases, or from SSH; transfers that ask, and signed requests for them; `add`, `remove`, `edit`,
  import of a provider's zone, `list` and `watch`; saved lookups, and `renew`.
- **Claims that are signed offline** are drafted without a lookup, and sealed when they are submitted. For a name that has been released, add `--released`.
- **Slips cost less.** `ark sign` shows a draft first, and asks if it gives a name or a seat away. No command overwrites a file that it did not write. An import that must leave out
  records stops unless given `--partial`, and keeps mail records rather than a CNAME at the apex. An emptied `ark edit` gives up, and `ark revert` brings back earlier records.
  Commands that write to one name take turns, and `add` and `remove` make their change again if another writer comes first.
- **The web page** makes a key, claims through any one mirror, which cannot read the sealed claim, edits and transfers, and `ark page` keeps it as a file. `js/owner` is its library. The HTTP API and
  RDAP write owners' keys with their checksums. `ark dev` runs five certified mirrors.
  `POST /v1/claims` takes an envelope. `/v1/records` refuses a claim, and `/v1/seat/` is gone.
  The page lists the names of the keys that are open in it, and edits records in a form or as zone text. It claims only from its button, and warns that a lookup shows a name to the operators.
- **Sealed claims.** A claim is encrypted so that it takes five operators to read it, and they do so only once its place is fixed. Package `seal` does that in Go, and
  `docs/seal-vectors.json` tests other implementations.
- **Proofs.** A certificate for each write, and fresh lookups, absence and history included. Verifiers in Go, JavaScript and Python.
- **Lookups cost operators less.** A question has 12 bytes of each name's hash, where it had 32. Lookups that were saved before this change no longer verify.
  `ark mirror --upstream` fetches the ledger from other mirrors. A reader whose own mirrors fail it tries those of the genesis file, and stays with an operator only if that is 75 ms quicker. Once a lookup has used half of its time, it dials the operators themselves.
- **Protocol version 2.** One log with a leader orders sealed claims and breaks every tie, and an owner's update is certified ahead of it.
  Notices, waiting periods and rounds are gone. A file or a peer of version 1 is refused with a clear message and left alone, and `ark dev` says how to start afresh.
- **Operators.** Checkpoints, shards, evidence of lying, recovery from a lost disk, and replacement of an operator under traffic. The last two both end an epoch.
- **At rest** a shard makes a checkpoint every five seconds, and an idle `ark dev` takes under a fifth of a core and 2 MB of disk.
- **Lanes.** Writes travel in bundles, at a fixed rate for each seat, with claims and updates apart. A seat that has no room refuses at once.
  Liars can still [slow claims to seconds](../docs/security.md#a-lying-leader), and [win races](../docs/security.md#a-race).
- **Overload.** All lanes together carry 7 lanes' worth, shared fairly, and `--claim-bytes` defaults to 4,000,000. A modest source's writes go ahead of a greedy one's.
  The Go client lets an overloaded seat rest, hedges little during a stall, and spreads over seats that are about as near. An operator whose seat has relays serves 5,000 lookups a second itself.
  A mirror asks fewer and smaller questions, and bounds the records that it holds while their names are being written. `arklab` keeps the default rules unless it is given `--lanes`.
- **Changes of leader cost less.** A new leader has time to settle, and is sent only the reports that it lacks. Blocks and updates have connections of their own, so the metrics' channel
  `bundles` has become `claims` and `updates`, and `proposals` is new. The pulse has changed, so operators of earlier builds cannot join.
- **Changing the roster.** A change ends an epoch, every shard learns of it by itself, and a new key starts from a prepared directory or from the old key's.
  The roster holds the rules, which `ark genesis create` sets and `ark roster amend` changes: the lanes' rates, the pause between a seat's rejoinings, and the version of Unicode.
  `ark operator seat` reads the server's private key, to derive its sealing key, and `ark genesis create --leaders` says who leads first.
- **Rescue.** After five lost disks, `ark rescue` restarts the registry under the same id, with nine offline keys. It shows what would be given up before anyone signs, and clients see that it happened.
- **Reading.** Mirrors, DNS with DNSSEC (also over TLS and HTTPS, and as a laptop's resolver), zone files and transfers, an HTTP API, RDAP and a web page.
- **Dynamic updates.** `ark updates` lets `nsupdate`, ACME clients and other DNS tools edit a name (RFC 2136), with TSIG secrets that can be limited to some records.
  [docs/dns.md](../docs/dns.md) also shows how to send only `.ark` to a gateway, with systemd-resolved, NetworkManager, macOS and Windows.
- **Crowds.** A server holds 16,000 connections, and when full names a time to return and cuts off no request. A seat can certify mirrors, which take
  writes for it, from browsers too. Answers leave out what the reader has, and history comes in pages. A heavy reader spreads over connections, and a silent server is left within a tenth of a second.
  Handshakes, and the lookups that an operator serves itself, have a bounded share of its processor.
- **Relays.** The roster can say where each seat's certified mirrors are (`ark operator seat --relay-addr`). Clients then go there by themselves, from their first packet, and to the operator if those fail.
  `--relay` and `client.Config.Relays` are gone. An operator sends a relay the signatures of each list of winners once. `arklab --relays` measures it.
- **Links.** On Linux, connections use BBR without its pauses, and operators open their links' windows before a rush. A server warns of kernel settings that would hold it back.
- **Formats.** Every file of a server and every connection carries a version. A file in an unknown format is refused and left alone,
  and a damaged one is set aside. Records, keys, drafts, certificate files and the genesis file carry versions too, and one id covers the
  whole genesis file. Messages can gain fields, types and reasons for refusing.
  An operator notices that the oldest files of its write-ahead log are missing, and recovers before it signs. That took version 2 of the log's format, so older data directories are refused.
- **Running it.** A genesis ceremony with import, `ark dev`, `ark audit`, metrics, alerts, a Grafana dashboard, a container file,
  and systemd units for operators, mirrors and gateways. `ark status` and the metrics show every operator's version and links, the log says why a peer
  cannot be reached, and `arkcheck --upgrade-to` rehearses a rolling upgrade. `ark status`, the metrics and the dashboard show the leader, the view, the epoch and each lane.
- **Mistakes that operators are told of.** `ark genesis` warns of seats that add nothing, and of a country with more operators than may lie. `ark operator check`
  takes each shard's configuration, and it and `run` refuse another shard's data directory. A gateway's default NS record leads to the gateway.
- **`ark operator check` measures** the processor, memory, disk and links against the roster's rates, says what falls short and what to do, and then exits with 10. `--quick` checks only the files, as before.
  Operators serve each other's trials of a link within fixed bounds, and not while the registry is busy.
- **Releases.** `make release` builds archives and Debian packages for Linux, and `ark` for owners on macOS, where it has not yet been run, and Windows.
- **Checking it.** Models of the log and of a name, which need only Go, a simulator, `arklab` for liars, mobs and load, and `arkcheck` for the promises. `arkcheck --aimed` strikes at the leader, at disks and at changes of roster.
  `arklab`'s liars attack the log, the lanes and sealed claims, and `--lanes` scales their floods. Its reports count views and epochs, and a merged one has the servers' costs. `--notice` and `--seats` are gone.
  `arklab verdict` sums up a phase in a line, and `arklab plot` draws a run. Reports also give their figures without the cities that thieves delay.
  `arklab` can run over real packets with loss, and change the roster under load, and `arkcheck` can judge its histories, in which it refuses keys that a client knew to have retired.
  Its clients are a crowd, long-lived or one-shot, each at its own address and under the default limits.
