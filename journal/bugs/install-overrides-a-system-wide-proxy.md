# `ark browse --install` took other sites off a proxy that the machine had set

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Firefox had its proxy from a policy. After the install, every other site was fetched directly.

**The cause.** The install read only the profile, four variables and two desktops. A profile's setting overrules the machine's defaults.

**The fix.** It reads every place that we know of from which either browser takes a proxy: policies, the machine's defaults, launchers and their flags, the session's variables, and extensions. If one has a say, or cannot be read or understood, it changes nothing and names it. It also sets no proxy until every database has taken the root, so a refusal leaves no browser half set up.

**The cost.** Whoever has an administrator's script, remote policies or a proxy extension must set the browser up by hand, even if those leave the proxy alone.

**The test.** `TestNothingIsChangedIfAnythingStandsInTheWay` and `TestSettingsThatLeaveTheProxyAloneAreNoObstacle`, in internal/gateway/browsers.
