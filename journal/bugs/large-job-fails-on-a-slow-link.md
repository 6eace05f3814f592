# A large bulk job failed over a link of 1 Mbit/s

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** On the simulated clock, with four operators, a claim of 10,000 names ended after 77 s with 2,286 saved. A `set` of as many could not even read its names.

**The cause.** A job began 10,000 rows at once, and `LookupAll` 8,192 lookups. Nearly all ran out of time in the link's queue, and their retries filled it again.

**The fix.** [Both begin with a few](../../internal/pace/ramp.go), and keep only some seconds' worth under way, at the rate of the answers. That claim then took 132 s. `LookupAll` reads each shard by itself, so that one which is down holds no other up. It read 5,000 names at eight rates from 250 to 3,000 kbit/s, with and without mirrors. With 256 lookups at first, in place of 64, it failed at 1,000.

**The cost.** A long list needs three to five more round trips to reach its full rate. During draws all of a job's claims still leave at once, since none is answered before its window ends, so a slow link may need `--resume` then.

**The test.** `TestALargeJobCrossesASlowLink` in internal/cli/bulk.
