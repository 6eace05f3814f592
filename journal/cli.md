# Writes that can be run again

**The problem.** A command can die, or time out, after its record has left the machine. If the owner runs it again and it
simply looks the name up and signs, it may sign a second record for a version still being decided, or apply the change on
top of itself.

**Options.** These differ in what they get right, not in speed, so there is nothing to measure.

1. *Compare with the name as it is*, and write nothing if it is already as asked. This is what the client package does, having
   no disk. It cannot see a write that is still undecided, so a different command may compete with it.
2. *Keep the signed record* on disk from before it is sent until its slot's certificate is stored, and settle it before
   signing anything else for that name. Alone, this fails if the command dies just after forgetting the record.

`ark` does both (`internal/cli/write.go`). The pending record is local: two machines with one key can still both sign, and
the operators then pick one.

**What was wrong at first.** A claim is sent as version 1 without a lookup, so as not to show the name to a mirror.
Signatures are deterministic, so claiming again a name that one has since given away sends the very same record, gets its
old certificate, and looks saved. A claim is now followed by a fresh lookup, and is "unknown" if that fails.

# The README's liars won

The walk-through first ran `arklab up` with 4 liars and no delays, and expected an uncontested claim to be saved. On two
cores the liars took the name in 5 of 9 runs of the test. The client had waited for all 13 connections, as it should. The
scheduler runs a liar between the client's 13 writes, and with no network its rival claim gets there first
([traced here](changed-tests.md)). That is the race which the design leaves open, but nearer than "between claims that arrive together" suggests.

Claims lost to the liars, out of 40 by `ark claim`, one run each (Intel Xeon, model 207, 32 vCPUs, busy with other work):

| | no delays | `--wan wan.json` |
|---|--:|--:|
| pinned to 2 cores | 4 | 0 |
| all cores | 0 | 0 |

Under `--wan` only the operators' links are delayed, not those of `ark`, so its claim does reach the honest operators first.
That is the case which is promised, and the one that the walk-through now shows. It says so.
