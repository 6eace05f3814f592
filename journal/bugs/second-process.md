# Following the guide made one key run twice

**Found by** the review of d98578b, in its part on the runbook.

**How it showed.** To change its address, an operator followed "Replacing an operator" with the same key: start the new machine, and keep the old one running until it retires. With the same key it never retires.
When some peers dialled again, they reached the new process, which rejoined. Both voted, and an honest operator was convicted.

**The cause.** The guide asked for two live processes, and nothing stopped them. The old one took no notice that its seat had been granted a request which it never made.

**The fix** takes away the need first.

- The guide has [its own steps for a move](../../docs/operating.md#moving-to-another-disk-or-machine), and a change of address no longer starts or retires anybody.
  They begin with `ark operator move out`, which needs the old process stopped, and after which the key does not start on that machine again. If that machine cannot be reached, the guide calls for a new key.
- A key that starts with an empty directory and a new keep asks the peers first. It waits while five have a link to its seat, or while the key itself answers. Four liars cannot hold it up.
- On one machine, the keep's lock lets a shard run only once.

If two run all the same, an operator that finds its seat granted a request which it never made [becomes unproven again](old-requests.md), and waits before it votes. It stops for good in that epoch on any header of the other's.

**The tests.** `TestTwoProcessesWithOneKeyDoNotVoteInOneLife` is the case that first showed it. The script `keep` has the other three on real processes, and `TestAMovedOperatorRemembersAndItsOldPlaceDoesNotStart` the move.

**The cost.** A first start on an empty directory without `init` takes up to 2 s longer, and waits until the peers have noticed that the old machine is gone, which takes them up to 9 s.

**What was tried against it.** Starting the old place after the move, with its directory and without it; starting the copy before `move in`; moving one copy in twice.

**An independent attempt to break it** found that a copy of both directories, as `rsync` makes for a standby, did not ask the peers, and started beside the first process. Now every start without a log of its own asks, which costs a start after a lost disk up to 2 s too.
The script `keep` has that case. And the guide's "as in the ceremony, but without `init`" started the new machine before the move, so that `rsync` would have written into a running operator's directory. It now says where to stop.

**What is left.** Someone who runs one key twice against the guide, while the first process is cut off or restarting, can still get it convicted. [The threat model](../../docs/security.md#a-key-that-runs-twice) shows that no software can rule that out.

**The test was itself wrong for a time.** It failed in about one run of twelve. Its two processes had one boot id, and the lab vouched for the old one, which says that its key has run nowhere else. So once that one had asked for 4 s in vain, it
voted in the new one's life, and the key was convicted. That is what a false vouch does, and the test now gives none. The two also outbid each other for lives, once for over two minutes, so the old one's requests are now dropped after 15 s.
