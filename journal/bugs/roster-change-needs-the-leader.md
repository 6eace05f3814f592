# During a change of roster, updates wait for the leader

**It is open.** Nothing is lost, and no answer is wrong.

**Found by** a model that read the protocol's documents at 344c211f. The simulator then showed it.

**How it shows.** Updates normally go on while the log stands still. If it stands still after a change of roster has begun to close the epoch, no update is saved until a leader works again.

**The cause.** An epoch may end only when all that was endorsed on the fast path is in the log. So operators stop endorsing there once it is closing, and from then on only the log can certify an update. By reading, lookups wait too from the epoch's last checkpoint until the next epoch begins. The test does not show that.

**The test.** `TestUpdatesGoOnIfTheLogStandsStillDuringAChangeOfRoster` is expected to fail.
