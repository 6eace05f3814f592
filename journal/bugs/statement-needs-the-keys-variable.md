# `ark operator statement` failed unless `$CREDENTIALS_DIRECTORY` was set

**It is fixed.** A tester, a model, found it.

**How it showed.** The command, as the manual gives it, exited with 2 on the packaged configuration, though it never reads the key.

**The cause.** Reading the configuration resolved every path in it.

**The fix.** A command that has no use for the key leaves its path alone.

**The test.** `TestAStatementNeedsNoVariableOfTheKeysPath`, in internal/cli/serve.
