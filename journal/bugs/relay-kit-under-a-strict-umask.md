# A relay could not read its kit if root's umask was strict

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Under the umask 027, tar made `/etc/ark` unreadable to the relay's user.

**The cause.** The kit had no entry for that directory.

**The fix.** It has one, with the mode 755.

**The test.** `TestScripts/shards` in cmd/ark.
