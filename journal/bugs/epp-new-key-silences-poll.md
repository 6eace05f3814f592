# After a registrar changed its key, `poll` missed a release, and a domain's registrant could be deleted.

**It is fixed.** It was found by a tester, a model.

**How it showed.** `ark release` brought no message, and `contact:delete` got 1000.

**The cause.** A gateway that ran while the names moved to the new key set each domain aside as gone. After the restart a domain came back only when a command named it.

**The fix.** A gateway that starts with a new key takes back every domain that went to that key, or whose plan did, before it takes a session.

**The test.** `TestANewKeyHasItsDomainsBeforeAnyCommandNamesThem` and `TestAManagedDomainFollowsItsPlanToANewKey`.
