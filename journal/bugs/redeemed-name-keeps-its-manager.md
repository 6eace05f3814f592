# A registrar still decided what a redeemed name resolved to

**It is fixed.** It came with [the EPP gateway](../epp.md), and was never released.

**How it showed.** A registrar's name included another that the registrar owned. `ark redeem`, without `--keep-registrar`, gave the customer the name with that line, and the registrar could go on adding hosts. A `redeem --keep-registrar` that is cut short leaves a name in that state too.

**The cause.** A transfer keeps the data. A gaining gateway made the included records the name's own, and the command did not.

**The fix.** Both call `zone.Absorbed`, in the record that takes the name.

**What is left.** `ark transfer` keeps the line, as it keeps NS records, since an owner who changes keys would otherwise lose the manager. [The manual](../../docs/owning.md#a-manager) tells a buyer to look.

**The test.** `TestARegistrarKeepsNoSayInANameThatIsRedeemed`.
