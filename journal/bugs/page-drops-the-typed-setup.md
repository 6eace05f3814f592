# A setup that was typed and not filled in was dropped

**It is fixed.**

**Found by** a tester, a model, who used the page as a new owner would. It had no script, and was reproduced with the tests below against the page of 344c211f.

**How it showed.** *Review the changes* ignored the fields of *Set up a site and mail*. A site that moved to a server's name kept the old addresses at the bare name. A whole SPF line was refused.

**The cause.** Only the setup's own button read its fields. A record replaced only those of its own host.

**The fix.** A review fills the setup in first, and leaving the name asks about it. A move to a server's name removes the bare name's addresses, or names the record that still needs them. A provider's whole SPF record is taken as it is.

**The cost.** None was measured.

**The tests** are in internal/gateway/web: `TestASetupThatIsTypedIsReviewedOrAskedAbout`. js/test/setup.test.js has the rest.
