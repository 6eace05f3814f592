# An EPP gateway that could not read its store told a resent, saved command "nothing was changed"

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An update was saved, and its reply was lost. Reads of the store's tables then gave EIO. The same frame got 2400, and the gateway kept running.

**The cause.** Any error of the store became 2400, even if it had hidden the command's receipt. Only a write's own errors stopped the gateway.

**The fix.** A command during which the store fails gets no reply, and its connection is closed. An error of the disk in any transaction stops the gateway.

**The cost.** A query that meets a damaged entry also ends its session. The log names the cause.

**The tests.** `TestARepeatedCommandWhoseReceiptCannotBeReadIsNotRefused` and `TestAGatewayStopsWhenItsStoreCannotBeRead` in internal/gateway/epp.
