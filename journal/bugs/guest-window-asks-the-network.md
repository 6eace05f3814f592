# Chromium's first guest window asked the network for .ark names

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** After an install, a guest window showed the network's own page as `gazette.ark`.

**The cause.** The install took only the profiles that existed, and `Guest Profile` is made at its first use.

**The fix.** It makes that profile too. Chromium 156, in real windows, kept the setting through two guest sessions and a restart, both when it was started as a guest and when a guest window was opened beside an ordinary one.

**The cost.** An uninstall leaves that directory, with empty settings.

**The test.** `TestChromiumsGuestProfileIsSetUpBeforeItsFirstUse`, in internal/gateway/browsers.
