# After a registrar changed its key, an EPP delete released the name of a held domain's server.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A stranger claimed the name, and had the delegation when the hold ended.

**The cause.** A gateway that ran while the names moved to the new key set each domain aside as gone. After the restart a domain came back only when a command named it. So neither the store nor the feed showed the held server.

**The fix.** It is that of [the silent poll](epp-new-key-silences-poll.md) and of [the dropped notes](epp-new-key-drops-the-notes.md).

**The test.** `TestANewKeyHasItsDomainsBeforeAnyCommandNamesThem`.
