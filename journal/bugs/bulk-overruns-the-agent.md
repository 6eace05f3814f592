# With a key in an SSH agent, a bulk job had most of its rows refused

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Of 3,000 claims, some 2,400 ended with "the SSH agent cannot be reached".

**The cause.** Each signature opened a connection, thousands at once, and the system refuses those that do not fit the agent's queue.

**The fix.** A process has at most eight connections to the agent.

**The cost.** The wait for the agent counts towards a row's `--timeout`, so a slow agent can leave a job to be resumed.

**The test.** `TestManySignaturesDoNotOverrunAnAgent` in internal/cli/keyfile.
