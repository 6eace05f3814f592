# A losing registrar could hide a manager in a name that it gave up.

**It is fixed.** It was found by a tester, a model.

**How it showed.** An `$INCLUDE` line after the 100th entry outlived an EPP transfer and `ark redeem`. It came into force when the new owner removed a record, and the old registrar then set the name's MX record.

**The cause.** Such lines were removed only if one of them counted, and no edit asked whether it changed the manager.

**The fix.** A handover always removes them. `Rewrite` and `Remove` refuse to change the manager, and `Remove` also refuses to bring a record from beyond the limit into force. `ark edit` can remove such lines.

**The test.** Those in `zone/compose/include_test.go`, `TestATransferRemovesAnIncludeThatDoesNotCountYet` and `TestARedeemedNameKeepsNoIncludeThatDoesNotCountYet`.
