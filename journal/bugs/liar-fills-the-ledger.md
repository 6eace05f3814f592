# Under rules that nobody had chosen, lying seats could fill the operators' disks unnoticed

**It is fixed.** A model that read the documents found it. The founders now choose the bound, since no default can be safe.

**The arithmetic.** A landrush has 20,000 claims a second, and the default lanes carry 5 MB/s of claims and 1.5 MB/s of updates for each seat. Four such seats can send 15.7 TB in a week, and the sizing guide asks for 30 GB free. To last a week on that, each seat could add 12 kB/s in both lanes together, which is below the least that the rules allow. An allowance can bound claims and still fit a landrush into its burst. But the lanes for updates alone carry 3.6 TB a week from four seats, a liar's updates of its own names look like any owner's, and owners' updates are never rationed.

Liars could once [pass their lanes' rates](liars-pass-their-lanes.md) too.

**The fix.** `ark genesis create` refuses to found a registry until both rates are given, and says what liars can send at each. A registry whose addresses are all loopback or private is exempt. Each operator counts the bytes of each seat's lane, and `ArkSeatFillingLedger` names a seat that has sent over 180 MB in an hour.

**What is left.** At a landrush's rates, liars can still fill a disk of the guide's size within the hour. A registry that exists keeps its rates until the parties amend them.

**The tests.** One of `ark genesis create`, and deploy/alerts_test.yml.

**Since then** each seat has [a daily budget](../junk.md), which bounds liars at any rates. So the founders no longer have to give those, and `TestAttackByFillingTheLedger` has taken the place of the first test.
