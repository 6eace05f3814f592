# After `ark browse --install`, Firefox dropped a proxy that the user had set since

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A SOCKS proxy was set in a profile that had been set up. Firefox's next start went back to the script, which sends all other sites directly. `--uninstall` turned that proxy off too. A user of Tor would have been exposed with no warning.

**The cause.** The settings were in `user.js`, which Firefox copies over the user's choices at each start.

**The fix.** They go into `prefs.js`, and into `user.js` only where the user has fixed the same setting there. An uninstall leaves a setting that has been changed.

**The cost.** A proxy that is set later takes .ark sites away from `ark browse`.

**The test.** `TestAProxyThatIsSetInFirefoxAfterwardsStays` in internal/gateway/browsers.
