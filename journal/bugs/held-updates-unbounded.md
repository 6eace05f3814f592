# Updates that were held back had no bound

**How it showed.** A tester of the fixes found it, three times in three. With a secret that may change one TXT record, one socket sent 300 large updates a second, signed 9 s ahead and all beyond the secret's grant. `ark updates` took 1.3 to 1.8 GB.

**The cause.** [An earlier fix](updates-lost-disk.md) holds an update back until its time of signing. It did so before the grants were checked, and before the update took one of its secret's 64 places.

**The fix.** An update is held back only once it is within its grants and has a place. It does not have the name's turn meanwhile, so it delays no other secret.

**The test.** `TestAnUpdateThatIsHeldBackNeedsAPlace`.

**The cost.** A tool whose clock is ahead gets SERVFAIL while 64 of its updates are held.

**Since then** an update beyond its grants is held back too, but only with one of its secret's places, so the bound stands.
