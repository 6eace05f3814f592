# A liar's envelope could stop the fold after the upgrade

**It is fixed,** and was never released.

**How it showed.** Under protocol 3 a liar bundles a good claim with an envelope that names a roster of version 2⁴⁸ or more, and shows the bundle to just enough operators to make the claim due. The others fetch it, and do not store it. The registry is stopped for the upgrade before the next checkpoint.
Those others then fetch it again, and found every copy malformed. With the liars silent no checkpoint could be certified again, so nobody could leap over the block either.

**The cause.** The envelope's first two bytes became its form and its number of seats, and the check of the old form demanded that both be zero. Protocol 3 allowed versions below 2⁵³. `TestCheck` had said so, and was changed to fit.

**The fix.** The old form is checked exactly as it was. Whatever a release has accepted may be due in its log.

**The tests.** `TestLogsOfProtocol3GiveTheSameWinners`, from disks that db7e27c wrote, and `TestCheck` with its old bounds.
