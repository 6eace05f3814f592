# One package for the durable write, and three defaults of the command line

The files and the comment that told one request from another here have given way to [request ids](request-ids.md).

**The problem.** Storing a signed record, sending it and resuming after a crash took some 850 lines of `internal/cli`, mixed with flags, words and exit codes. `ark updates` had a loop of its own, and EPP would have needed a third.
[repeated-or-new](bugs/repeated-or-new.md) tells why the rules changed in the same step.

## The shape of `internal/owner`

| Option | Verdict |
|---|---|
| Keep `Config.BeforeSend` as the way to store a record | It belongs to a whole `Client`, so each writer would need a client of its own, or a dispatch by name that is wired up by hand. |
| Sign in `owner`, and send with `SaveAfter` | That is enough for updates. A claim would repeat the client's rules about retired keys and overtaken records. |
| **A hook for one call, `client.WithBeforeSend`** | Chosen. Any number of writes share one client. |
| One call with callbacks for reporting | The command line must store a certificate and print before the record is forgotten, both for an earlier record and for its own. That took five callbacks. |
| **A `Turn` with steps, and `Do` for callers that report nothing** | Chosen. |

Writers of one name queue in memory, and only the first polls the directory's lock. No speed was measured.

`POST /v1/records` does not use the package. Its caller signs and keeps the record, so the mirror has nothing to store or to resume.

## Two writers of one change

With `--from N`, two writers of the same change were both told "saved", and the manual advised a random word in the data. A record has no room for a nonce, but a signature has: `record.Uniquely` makes each one differ, and a record's digest covers it.
What remains is to tell a second writer from a repetition.

| Option | Verdict |
|---|---|
| The second is told "lost" | False for a repetition. A script that counts would read again, and count twice. |
| A home remembers every record that it has signed, and a match exits with 0 | Two jobs on one machine both take the lock. |
| The same, but a run that has waited for the name's turn counts as a rival | It depends on which process starts first. |
| **"Saved" is told once. Every other run gets a code of its own, 11** | Chosen. It is true in every case, and a script that does not know it stops. |

A run that is killed has left its record pending, so its repetition is told "Saved". If another command has settled that record meanwhile, it is kept as `N.untold` for the same purpose.
Only a kill between forgetting the record and exiting turns a 0 into an 11. The cost is that a retry from another home, which used to get 0, gets 11.

On `ark dev`, three writers in two homes raced to make one change to each of 80 versions, and each was killed after 5 to 125 ms, up to twice, and run again. Of 719 runs, 479 were killed. Every version was written once, and none was told "Saved" twice.
For 76 one run exited with 0, and for the other 4 all exited with 11. That is one run, on four cores of a busy machine.

A key in an agent cannot sign uniquely. Two machines that race with one such key send identical bytes, and nothing can tell them apart.

## Empty input

`false | ark set shop -f -` erased a name's records, with exit code 0. A generator may also fail after its heading, and lines may be typed beside its file, so the rule looks at the file alone: it is refused if it is blank,
or has no record while the name has some. Nothing is refused where nothing would be erased. `--file /dev/null` was the documented way to remove all data, and nobody types it by accident, so it still works beside `--empty`.

## A transfer to a key that nobody holds

The manual said that a request "is safest", and `--to` took any key. It now needs enough of the new owner's keys at hand to sign, or `--unproven`. A `.pub` file alone proves nothing, so the private file beside it is opened and compared.
One with a passphrase is taken on trust, since asking for up to eight passphrases would drive people to the flag. Counting the present owner's keys as proven was rejected: one of them may be the key that was lost.

## No claim leaves unsealed

`Update` sent any later version in the clear, on the caller's word that it followed no release. A record does not show that, and one signed by its own owner looks just like a claim. So the calls that spare the lookup, `SubmitAfter` and
`SubmitAfterAsync`, take the record before, whose digest proves it. The load generator keeps that record's bytes for each owner, in place of its digest.
