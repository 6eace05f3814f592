# Under Node 20 and older Pythons, the libraries refuse some names with rare letters that the registry takes

**It is open.**

**Found by** a tester, a model.

**How it shows.** Of 401,655 generated spellings, JavaScript under Node 20 refuses 422 that Go takes. Python 3.11 with package idna 3.3 refuses 515. Each gives an error. Neither takes one that Go refuses, or makes another name of one.

**The cause.** Each uses its platform's tables of Unicode. Python's lack the letters of Unicode 15. Node's URL parser lacks the direction of those since Unicode 14, and does not know that N'Ko, Mandaic and some Arabic letters join.

**What was done.** [Every difference in the libraries' own rules](clients-judge-names-differently.md) that these spellings showed is fixed.

**Why it is open.** Each library would have to carry its own tables for mapping, normalising, direction and joining, for each version of Unicode that a roster may name. That is too large a cure, and was not tried. `ark` handles such names.

**The test.** `TestNodeTakesEveryNameThatTheOperatorsTake` in internal/gateway/web is expected to fail.
