# A saved write that no survey shows can lose its version to a rival after a rescue

A model that read the documents found it. It is a limit, and [no protocol cures it](../impossible.md#a-write-whose-signers-are-all-gone).

**How it shows.** Five honest operators and four liars certify a write, and the five lose their disks before any other honest operator has endorsed it. The plan does not list it, and its version is free again.

**What narrows it.** A halted operator takes certificates into its survey, and commands and gateways hand theirs in when they hear of the halt. [Any home's certificates](certificates-out-of-a-rescues-reach.md) can also be given to the plan. Failing both, `ark renew` names the write, and `ark submit` sends it again.

**What was tried.** [A patch](../../experiments/recovery/reserve-every-slot.patch) kept every version for a certificate that might exist. The rescued registry then saved no claim in ten simulated minutes.

**The tests.** `TestARunningGatewayLosesNothingWhenAllTheSignersAreGone`, in cmd/ark, and `TestAHaltedOperatorPutsTheCertificatesThatItIsHandedIntoItsSurvey`, in internal/server/rescue.
