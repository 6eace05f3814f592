# A saved write that no survey shows can lose its version to a rival after a rescue, until its owner renews

**It is open.** A model that read the documents found it. Most of it is fixed.

**How it shows.** Five honest operators and four liars certify a write, and the five lose their disks before a checkpoint has spread it. The plan does not list it, and its version is free again.

**What is fixed.** The record still has its owner's signatures, so `ark renew` saves it again unless another has its version by then. And [any home's certificates](certificates-out-of-a-rescues-reach.md) can be handed to the plan, which leaves no such gap.

**Why the rest stays.** The plan's sources are the same, byte for byte, as if the write had never been made, and it may be of any name. So a plan that kept its slot would have to freeze the next version of every name, and every free name, until a certificate that need not exist had come. To let a late certificate overrule what was saved since the rescue would lose that write instead.

**What was tried.** [A patch](../../experiments/recovery/reserve-every-slot.patch) freezes all those versions. The marked test then passes, and the rescued registry saves no claim in ten simulated minutes.

**The tests.** `TestRenewPutsBackWritesThatNoSurveyShowed`, in internal/cli/own, passes. `TestASavedWriteThatNoSurveyShowsIsKeptForItsCertificate`, in internal/server/rescue, is expected to fail.
