# A restarted operator was two seconds behind, and held up its clients' outcomes

**The Go client no longer waits for it, and one cause of the lag is removed.** It cost time only.

**How it showed.** At 851731ac the plan `restarts` broke P72: one claim took 1.35 s, where one is allowed. The machine was crowded, with lookups five times slower than on idle cores, and [an earlier breach](../check-of-the-opening.md#the-last-pass) had been put down to that.
But this claim's certificate was of a block that other clients had been shown within 0.35 s of its start. Only its outcome was late. The certificates also showed that each restarted operator signed no list of winners for about 2.3 s, at 4e94638f too.

**The causes.** The operator calls itself live, and takes claims, before its fold has caught up. The client had been served by that seat before the restart, and so gave it two seconds before it asked another.
One reason for the lag was that recaps were wasted. Four may come close together, and then one in each `LaneQueue`, which is 2 s. The restarted operator's pulses, and each of its peer's connections, brought one, and a recap loses the part for any channel that is still down.
On crowded cores the connections come back one by one, so the four were spent too soon. The simulator has one link to each peer, and could not show that.

**The fixes.** A recap waits until every channel to its peer is up, and only a channel's first and last connection bring one. To allow more recaps would have let a liar draw more megabytes.
A client counts a seat whose connection has broken as unproven, and so asks a second within 250 ms.

Each row is one run of two rolling restarts, on six cores of a crowded machine whose load varied.

| Code | Restarts after which the operator signed winners within 1.5 s, of 26 | The median | The slowest claim |
|---|--:|--:|--:|
| 4e94638f | 2 | 2.4 s | 0.60 s |
| Before the fixes | 2 | 2.3 s | 0.54 s |
| Only fewer connections bring a recap, which forgot the pulses | 6 | 2.2 s | 0.56 s |
| Both fixes | 10 | 2.0 s | 0.31 s |

**Another cause.** The operator also [waited before it fetched the bundles that it had missed](behind-after-a-restart.md).

**The tests.** `TestARestartedOperatorServesClaimsAsSoonAsItsConnectionsAreBack` brings the connections back 10 ms apart. Without the fix the first claim took 2.0 to 2.2 s after most restarts. `TestASeatThatHasHungUpIsNotTrustedAsBefore` took 2.07 s without the client's.
