# `ark browse --install` said "Set up" of a browser that a policy overruled

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A managed policy fixed Chromium's proxy mode. After the install the browser still asked the network for `gazette.ark`, and showed what answered.

**The cause.** The install read only the profile.

**The fix.** As for [the machine's proxy](install-overrides-a-system-wide-proxy.md). We did not start the browser to ask it: that would run a user's profile unasked, and miss the flags of its launcher.

**The cost.** None besides.

**The test.** `TestNothingIsChangedIfAnythingStandsInTheWay`, in internal/gateway/browsers.
