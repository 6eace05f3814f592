# `ark watch` never went back for the versions that it had skipped

**How it showed.** A tester of the clients suspected it. A name was given away and came back between two looks, and its history could not be read. The watch reported the newest version, then called the name readable again, and never showed the transfer.

**The cause.** The newest version counted as the last reported, so the next look saw nothing to fetch.

**The fix.** The watch remembers where the gap began, and asks for the history at each look. Until it has that, the name stays unreadable. It then reports every version since the gap began, in order.

**The test.** `TestWatchGoesBackForVersionsThatItCouldNotRead` fails without it.

**The cost.** Versions that were reported during the gap are reported again, so that the last event is the newest. A history that can never be read costs each look up to `--timeout`.
