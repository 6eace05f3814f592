# An operator whose peers had all moved was told of it by nobody

**Found by** a tester of the core, on 13 real processes.

**How it showed.** An operator was down while eight seats went to newcomers at new addresses. It was started again while the other four were down. The newcomers connected to it, but it stayed `starting` under the first roster, and the shard stood still with nine honest operators running. That broke P43 and P10, in two runs of two.

**The cause.** An operator was sent the changes of roster only if it dialled a peer. This one dialled only dead addresses, and took those who dialled it for strangers. They asked for its status every 4 s, and ignored the old roster that it named.
The simulator has no addresses, so its test of [eight-replacements](eight-replacements.md) could not show this.

**The fix.** An operator sends the changes to a peer whose status names an older roster. The peer may still take it for a stranger, and then reads no message of over 1 MiB. A longer chain goes in parts, one for each status.
In the same case on real processes, all nine were live 5 s after the start, and writes went on.

**The tests.** `TestAnOperatorThatKnowsNoLiveAddressIsToldOfTheChangesByThoseWhoDialIt` and `TestAnOperatorIsToldOfMoreChangesThanAStrangerMaySendAtOnce`, both with real servers.

**The cost.** No format changes. A liar that names an old roster draws the changes at most once in 2 s on each link, and could have asked for them anyway.

**What is left.** A newcomer does not listen until it knows a roster that seats it. If no address in the genesis file answers, it needs `genesis.rosters`, as [the guide](../../docs/operating.md#handing-out-the-changes-of-roster) says.
