# Editing a name with DNS tools

**The problem.** Every change to a record needed the key that can give the name away, so a web server could not renew a certificate or
update its address without holding that key. `ark updates` keeps the key on one machine, and takes RFC 2136 from the others. The choices below
differ in what they get right, not in speed, so nothing was measured.

**Replays.** TSIG accepts a copy of a message for five minutes. In that time, someone who overheard "set the address to A" could undo a later
"set it to B". There were three options.

1. *Refuse whatever was signed before the secret's latest update*, as RFC 8945 suggests. Times are in whole seconds, so a copy from the same second passes, and
   two machines that share a secret refuse each other's updates.
2. *Remember the MACs in memory, and refuse what was signed before the server started.* An update from a tool whose clock is ahead can be replayed after a restart.
3. *Remember the MACs in memory, and keep each secret's newest time of signing on disk.* What is no newer than a forgotten update is refused.
   The same rule bounds the memory, and the disk is written only when that time advances.

We chose the third, and [later added the second](bugs/updates-lost-disk.md). A tool that hears nothing over UDP sends the same bytes again, and must not be told that a saved update has failed. So a copy from the same UDP
address gets the first reply again, and any other copy gets BADTIME.

At first, a copy of a forgotten update got BADTIME too. With 16 `nsupdate` loops on 13 operators, and the server killed and started again, 17 of them sent their datagram again and were told BADTIME,
and one of those updates had been saved. Over UDP such a copy now gets SERVFAIL, which promises nothing.

**Two TSIG records.** `miekg/dns` verifies the first TSIG record of a message, and `IsTsig` returns the last. The holder of a limited secret can sign a message so that it
still verifies with a second record added, which names any other secret. The server refuses such a message, and a test builds one.

**Grants are checked on the result too.** A name's data is text, in which one line can hide another: deleting an address can bring a CNAME into force that was
left out beside it. So an update is applied to the parsed records, the text is edited to match, and it is parsed again. If what it serves differs in any way from
what was asked for, the update is refused. The first version of that check would have refused to delete the first of two addresses whose lines gave different TTLs, since an RRset takes
the TTL of its first line. The line that stays is now written again.

**Which zone.** A gateway says that every name is in the zone `ark.`, and lego believes it, while `nsupdate` asks the update server and is told the registered name.
Both are accepted, as long as the update stays within one name.

**An outcome that is unknown** is answered SERVFAIL, and the server keeps no pending record, unlike [the command line](cli.md). A record names its version, so if it is saved
late, it is saved ahead of the next update, which loses to it and is judged again.

**Resolving.** We expected `Domains=~ark` to keep other names from a global server of systemd-resolved 252. It does not: the gateway's counters showed that it was asked about them too,
until a link claimed `~.`. A dummy link for the gateway should avoid that, but the kernel at hand has none, so it is not among the recipes.

## Updates that arrive together

Terraform sends ten updates at a time, and gives up after two seconds. With one version each, a tester, a model, saw 26 of 30 reported as refused although all were saved. So the updates that wait for a name are judged in order, and saved as one version. Two that change the same host still get a version each, so that the history shows every update that was confirmed. That became possible when [the memo replaced each update's stamp](bugs/update-replayed.md).

A server refuses all that was signed before its start. It takes that moment from the monotonic clock, since one that started with its clock an hour ahead refused every update for an hour after the clock was put right.
