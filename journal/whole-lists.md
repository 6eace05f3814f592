# A list of a key's names that is whole

**The problem.** `ark list --key` joined the indexes of up to three mirrors, and proved each name. Nothing proved that none was missing, and with one mirror, or none that answered, it still exited with 0. An owner who moves the listed names to a new key, and destroys the old one, loses any name that was left out.

The options were weighed on paper.

| Option | |
|---|---|
| Ask more mirrors | Any number of mirrors may lie. |
| Ask the certified mirrors of five seats | One is honest, but few registries have five with indexes, and an index lags by an unproven time. |
| Certify a second tree, by key | Every write would update two trees at every operator, for a rare command. |
| **Read the feed of changes** | Chosen. Each page is proven against a fresh checkpoint, so no server can leave a record out, and none learns the key. |

**The cost** is about 250 bytes for each write in the registry, which is 10 GB at 40 million. The home keeps the cursor and the names so far, so a run can be interrupted, and later runs read only what is new. A rescue that gives pages up makes it begin again.
The indexes stay, as `--quick`, for whoever only looks. Their result says that it is not complete.

**A transfer is saved before it is in the ledger**, and nothing certified says when the last one has arrived. So the scan goes on until two seconds after its start. That is enough unless the operators are replacing their leader.
