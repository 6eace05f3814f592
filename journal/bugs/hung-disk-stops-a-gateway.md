# A disk that hung at a change of roster stopped a gateway's lookups

**It is fixed.** A model that read the code found it.

**The cause.** A reader stores a change of roster before it follows it, and waited for the disk without limit. Until it follows, no honest server's answer verifies. After a store that failed, a gateway also tried again only as it stopped, which a killed one never does.

**The fix.** The Go library, the commands and the gateways share [one keeper](../../internal/follow/store.go). It waits for 10 s, then warns and follows the change, and goes on trying to store it.

**The cost.** Lookups can fail for those 10 s. A program that is killed before the disk is back restarts with the old roster. A mirror's ledger needs its disk in any case.

**The tests.** `TestAChangeOfRosterIsFollowedWhileTheDiskHangsAndStoredAfterwards` and `TestARosterThatCouldNotBeStoredIsStoredOnceTheDiskWorks`.
