# An operator did not start if revoked_relays had a key as its .pub file has it

**It is fixed.** A tester, a model, found it.

**How it showed.** It exited with 2, although deploy/operator.toml says to give the key so.

**The cause.** That setting had another parser than the list of sponsors.

**The fix.** Both use one.

**The cost.** None.

**The test.** `TestARevokedRelayMayBeGivenAsItsPubFileHasIt`, in internal/cli/serve.
