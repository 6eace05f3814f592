# After `ark transfer`, the seller's manager still wrote the buyer's records

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** The manager changed an address after the sale, and the buyer's name served it.

**The cause.** A transfer kept the data, and the appointment is a line of that.

**The fix.** A transfer by `--request` or `--unproven`, single or in bulk, copies the manager's records into the name and removes the line, in the same version. The manager stays if the new keys are at hand, or if one of the old keys stays. The libraries' `Transfer` keeps the data, as it says.

**The cost.** A move to a cold key of one's own with `--unproven` needs a new `ark appoint`. If the records do not fit, the transfer is refused until the manager is dismissed.

**The test.** `TestAManagerOutlastsAChangeOfKeysButNotASale` in internal/cli/own.
