# A request for dates cost a server more than its sender was charged

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** It was not seen on a running server. Each version counted as one lookup, though its date may take the hashing of a page of 256 KiB.

**The cause.** [The check of a date's page](flipped-bit-changes-a-date.md) left the charge as it was.

**The fix.** Each 16 KiB that is hashed counts as one more lookup, so a full page adds 16. A cached date adds nothing.

**Since then** a server only names each version's page, and the reader fetches and checks it. So a request for dates hashes nothing, and this charge and its test are gone.
