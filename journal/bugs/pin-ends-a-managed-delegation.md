# A pin ended a manager's delegation

**It is fixed.** It was found by a tester, a model.

**How it showed.** After `ark entrust`, `ark pin` saved a TLSA record that hid the registrar's NS records. Under a manager's wildcard it took the host's address away.

**The cause.** The command checked only the name's own text.

**The fix.** It checks [what is served](../what-is-served.md), and every other edit asks before it hides a manager's record.

**The cost.** A script that overrides a manager's other records needs `--yes`. A host must have its address before it is pinned.

**The test.** `TestAPinIsJudgedWithTheManagersRecords`.
