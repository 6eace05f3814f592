# Removing a set's first record changed the TTL of the rest

**Found by** a tester of the clients, on real processes.

**How it showed.** A name had `www 30 A 192.0.2.1`. Its owner added a second address, which was served with a TTL of 30, and removed the first. The second then had the default TTL, and the diff did not show that.

**The cause.** A set is served with the TTL of its first line, and [`ark add` advises](ttl-not-served.md) leaving it out of the others. Dynamic updates minded that, and `ark remove` did not.

**The fix.** `ark remove` writes the TTL into the first line that stays, unless that line gives one of its own.

**The test.** `TestTheRestOfASetKeepsItsTTLWhenTheFirstLineIsRemoved` in internal/gateway/zone.

**The cost.** One more line may change, and the diff shows it. So a removal with `--from` that an earlier build has saved exits with 3 if this one repeats it.

**What is left.** `ark edit` and the page save the lines as their user leaves them, so there a TTL goes with its line.
