# One package for each job, and a quick check

## The command line

**The problem.** A design review counted 189 methods on one type, `cli.app`, which served owners, readers, server operators and governors.
Any of them could reach any other, so nothing said where a new line belonged.

**What was chosen.** The review proposed `own`, `serve` and `govern` over one shell. A graph of which file used which name showed two more seams.
The commands that read share only the home's notes with those that write, so they are `read`. One shell would have had 58 methods, so output
(`shell`, 27) is apart from the home directory (`home`, 31). The four types of commands have 24 to 44 methods each. `govern` imports `own` and
`serve`, since a change of roster is a draft, and a rescue opens an operator's directory.

The tests could have stayed in the root package, which needs no harness to be exported. That would have exported some 30 names for tests alone. So the
tests are beside their code, and each package gives `clitest` the whole tree of commands from an external test file, which avoids an import cycle.

**What went wrong.** The declarations were moved by a program, which made two faults that compiled:

- Exporting the fields `key` and `genesis` of an operator's setup hid the paths `Key` and `Genesis` of the configuration that it embeds. Two messages
  would have formatted the private key in place of its path. Other uses failed to compile, which led to a search for every hidden name.
- `ark sign` copied the `app` to print a draft on standard error. The copy then shared its shell, so the result went there too. A script test found it.

The names of the 144 tests and the help of all 62 commands were the same before and after.

**Durable files.** The DNS gateway's key is written by `files`, and `files` and `disk` share one way to sync a directory. `disk.WriteFile` stays: it works
through the interface behind which the tests put faults, in a directory that one process has locked.

## Which checkpoint to believe

Some twenty predicates in the node and the ledger decided this, and most of them read the node's fields, so only the simulator could test them. They are in
[internal/trust](../internal/trust/trust.go), where `Judge` gives one of eight named verdicts.

- The node gathers what it knows into a plain value for each judgement. A judge that kept its own copy could fall behind the signer, and an interface to the node would have needed a fake node in each test.
- `Credible`, `Retired`, `Rescued` and `Unseated` stay in `cert`, which is public and has the keys. The mirror and the audit decide by those and by the order of checkpoints in `trust`.
- `couldSign` stays in the node, since it judges a state of the fold, which is above the ledger. A rescue keeps its own rules for choosing a base.

Seeds 1 to 40, with 25 changes of roster and 157 forged checkpoints, gave the same transcripts before and after, byte for byte. All 18 mutations whose text changed are caught by the tests that caught them before.
Three of them first failed to compile, since they removed a file's only use of the package. That a mutation fits the text does not show this.

## The client

**The problem.** Package `client` had 8,000 lines. Its `shard`, `reads`, `writes` and `claim` all embedded `Client`, so any method could call any other, and one `server` had fields under three other objects' locks.

**What was chosen.** The review proposed `conn`, `read` and `write`. Writing turned out to be two jobs with a narrow seam between them: `send` gets a certificate for a slot, whoever's it is, and `write` says what that means to the caller.
`conn` reaches the two above it only through the interfaces `Reads` and `Writes`. A server's standing moved into `read`, and the outcomes that it owes into `send`, so each lock guards only its own package's fields.

- The public types are aliases of the internal ones. Copies would have given better pages of documentation, but every error would then have had to be converted on its way out, and `errors.As` would fail silently for one that was missed. Each alias's comment lists the fields.
- `Client` could have embedded its parts, and needed no methods of its own. Their documentation would then have been on internal pages, and all that the parts export for each other would have been public.
- The choice of seats stays in `send`. It does no I/O, but a package of its own would have had to export most of its fields.

A program moved the declarations, exported what crossed a boundary, and type-checked the result. The tests that use only the public calls did not change.

## The labs

**The problem.** The benchmark, the wide check and plain `arkcheck` each followed a process through its lives, wiped disks, derived the operators' keys and named the outcome of a call. The copies had drifted: one checker took an error that was both refused and unknown for the first, and the other for the second.

**What was chosen.** `rig` founds a registry and runs its processes, `users` has the owners, names and outcomes, and `history.Tape` is the file and the clock of every recording.

- The review wanted plain `arkcheck`'s faults to become episodes of the wide check. Its relays stall a connection's bytes and lose none, which dropped packets cannot imitate, and it needs no namespaces. A seed would also have drawn other faults than before. So each lab keeps its network and its schedule.
- The three mixes of calls stay apart, since each is the workload of a fault test. The benchmark's has to reach tens of thousands of calls a second, and shares only the naming of outcomes.
- The wide check keeps its own lines and its own judge. A line of `history` must have a version and a digest, and an answer from the DNS has neither. Two judges that share no code also check each other.
- The benchmark keeps its own snapshots, which are copied in the background so that a large disk does not put off the next fault.

## The layout as a test

`internal/layout` reads the table in ARCHITECTURE.md. A list in the test would have been simpler, but the table had already drifted: `cmd/arkcheck`
stood below packages that it imports, and six packages and the model had no row. The check of the core goes by names and not by types, so it
would miss a method that reads the clock, such as `wire.Age.Time`.

## make quick

The first version had the fast unit tests, 49 seeds and one scenario for each subject. It took 99 s of processor time. Its tests of the core,
the simulator, the client and the servers were tried on every eighth mutation of the simulator's list, and caught only 6 of the first 15. So the scenarios
that judge a mutation and take under a second were added. With them it runs the judge of 97 of the 188 mutations. The seeds judge another 40, and may need
more than 49 to catch one. That is a count, and the mutations were not run again.

It then took 121 s of processor time with a warm build cache and `-count=1`, in one run. That was 60 s by the clock on four cores, which it shared with
other work on a machine with a load average near 300.
