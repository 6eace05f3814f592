# A dynamic update that is refused stays refused

**The problem.** [Two gaps](bugs/updates-lost-disk.md) were documented for a server that has lost its directory. It could apply a copy of an update that it had refused as too early. With its clock set back too, it could apply one twice.

**The first was wider than it was written.** A restarted server refuses what was signed before its start, and nothing else. So *any* refusal of an update whose time of signing has not come can be undone: one for a missing grant, or an unknown secret, if the restart brings that.
The rule is therefore that no such update gets a definite refusal. One that is up to ten seconds ahead waits, even to be refused, and takes one of its secret's places meanwhile. Any other gets SERVFAIL, with the TSIG error that tells a person why.
This departs from RFC 8945, which asks for NOTAUTH there. The file of early updates stays, so a copy is still refused unless that is lost.

**For the second**, only the registry outlives both mishaps.

| Option | Why not, or why |
|---|---|
| Refuse everything for five minutes after a start | A clock can be set back by more. |
| Take the time from the operators | It also covers refused updates. But the earlier run would have to obey that clock too, which locks out a machine whose tools share its wrong clock, and nothing else here trusts the operators' clocks. |
| One time in the name's data, for all secrets | One server with a wrong clock, or an earlier owner, could lock every secret out for good. |
| Each secret's last time, carried along in the data | `ark set` and `ark revert` drop it, and those are just the changes that a replay would undo. |
| A stamp of the one update in each version, read back from the history | Chosen. It takes 37 bytes. A secret is named by a MAC, so nobody learns its name, and a new secret escapes a stamp from the future. |

Two servers with different secrets can also no longer make the very same record, and both be told that it was theirs.

**What is left.** An update that saved nothing leaves no stamp. If the directory is lost *and* the clock is set back to before its signing, a copy is judged again. Closing that would take a write for each refusal.

**Grants.** A file with no grants gave each secret the whole name, and the example in the help made such a file. No default grant is safe, so the server refuses to start, and prints the line to add.
