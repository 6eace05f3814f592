# A liar can make several seats pay for one claim

**It is open.**

**How it shows.** In a draw a client hands its claim to five seats, 250 ms apart, and usually only the first pays. If that one lies, it can show its bundle to the other four alone. The bundle is never due, and costs the liar nothing. In the simulator three of the four then bundled the claim, and each paid. The copies give the claim no better chance.

**The cause.** A desk relies only on the first bundle that has a write, or liars could take turns to put it off. So all the holders give up on the liar together, and ignore each other's bundles.

**What it gains the liars.** Nothing against the public's quota, which they can use up with claims of their own. A sponsor of several seats can be charged at each.

**A possible cure** is for the holders to give up one after another, and to rely once more on a bundle that has nine receipts. It would keep a lured claim out of its window for longer, and has not been tried.

**The test.** `TestALuredClaimIsPaidForOnce` is expected to fail.
