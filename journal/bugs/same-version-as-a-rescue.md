# What a rescue gave up still verified, if a lost change had had its version

**How it showed.** A second reader followed a change of roster that is certified as the disks are lost, and that no survey knows of. The rescue then takes the same version.
A certificate from under the lost change verified for a reader that knew of the rescue, if its nine signers had kept their seats. So one slot could have two certificates that both stood, and a record that was given up could pass for fresh.

**The cause.** A header names only the version of its roster, and a verifier told the two sides of a rescue by that alone.

**The fix.** A rescue restarts each shard far above any number that it had reached. So a header with a lower epoch is from before it, whatever version it names. Go, JavaScript, Python and `arkcheck` all have the rule.

**The test.** The three vectors that end in "under a change that a rescue gave up". Each verified without the fix.

**The cost.** Verifiers accept less. No format changes, but the vectors from after a rescue now sign in its epoch.

**Tried against it.** The vectors stand on either side of the restart's number, and the test that takes out each rule notices this one. A later attack went round the rule, with [an epoch above the rescue's](deceived-above-a-rescue.md).
