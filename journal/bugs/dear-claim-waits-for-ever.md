# A claim that no seat could ever pay for was told to try again later

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** With `--claims-per-day 3`, a claim of 4 KiB exited with 14, every time.

**The cause.** It counts as four claims, a seat may save up three, and seats refuse it as they do any claim that they cannot pay for yet.

**The fix.** The Go client compares the price with the roster before the claim first leaves, and refuses it for good, with `record.ErrTooLarge` and advice. `ark claim` exits with 2, and keeps nothing pending. A claim that an earlier run may have sent still ends as unknown, since the rules can change.

**The cost.** None. A claim that a browser has sealed still gets 402.

**The test.** `TestAClaimThatNoSeatCanEverPayForIsRefusedForGood`.
