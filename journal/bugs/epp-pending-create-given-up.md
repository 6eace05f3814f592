# An EPP create in an outage got 1001, and was given up at once.

**It is fixed.** It was found by a tester, a model.

**How it showed.** `poll` said that too few operators were available, and the name was not claimed when they returned.

**The cause.** A claim that never leaves ends in a refusal, which the gateway took as final.

**The fix.** Once a command has got 1001, its write is tried again after a temporary refusal, a failed read, or a fault of the disk or the agent.

**The test.** `TestACreateThatCouldNotLeaveIsSentAgainOnceItIsPending`.
