# An EPP delete released a name in which another had just got its server

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** Another program gave one of the registrar's names a server in `shop.ark`, and was told that this was saved. A delete of `shop.ark` just afterwards got 1000.

**The cause.** An update is certified ahead of the log, and reaches the feed only with the next checkpoint.

**The fix.** A delete counts only a reading of the feed that began three seconds after the command. It no longer wakes the follower, which reads once a second anyway. [A log that stands still](epp-delete-in-a-standstill.md) keeps an update back for longer.

**The cost.** The delete of a domain, and the removal or renaming of a host in one, take three to four seconds more. That wait begins before `--timeout` does.

**The test.** `TestADeleteSeesAnUpdateThatWasSavedJustBeforeIt`.
