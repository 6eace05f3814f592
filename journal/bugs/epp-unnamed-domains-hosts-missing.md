# EPP denied the hosts of a domain that no command had named.

**It is fixed.** It was found by a model that read the code.

**How it showed.** The domain had come from `ark bulk`, or the store had been lost. `host:check` called its name server available, and a command that gave it as a `hostObj` got 2303.

**The cause.** Both asked only the store.

**The fix.** They first look up the domain of each .ark host that the store lacks. So such a `check` needs the registry.

**The test.** `TestAHostExistsBeforeAnyCommandHasNamedItsDomain`.
