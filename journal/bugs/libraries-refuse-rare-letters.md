# Under Node 20 and older Pythons, the libraries refuse some names with rare letters that the registry takes

**It is open.**

**Found by** a tester, a model.

**How it shows.** Of 401,655 generated spellings, JavaScript under Node 20 refuses 422 that Go takes. Python 3.11 with package idna 3.3 refuses 515. Each gives an error. Neither takes one that Go refuses, or makes another name of one.

**The cause.** Each uses its platform's tables of Unicode. Python's lack the letters of Unicode 15. Node's URL parser lacks the direction of those since Unicode 14, and does not know that N'Ko, Mandaic and some Arabic letters join.

**What was done.** [Every difference in the libraries' own rules](clients-judge-names-differently.md) that these spellings showed is fixed.

**Why it is open.** Each library would have to carry its own tables for mapping, normalising, direction and joining, for each version of Unicode that a roster may name. `ark` handles such names.

**What was tried.** Each letter, mark and digit below U+20000, but for Han and Hangul, was put alone, after a Latin and an Arabic letter, and around a non-joiner. Go takes 59,011 of those spellings.

| With | Refused or different |
|---|--:|
| Node 20's URL parser, as now | 471 |
| the package tr46 5.1.1 in its place | 1 |
| Python 3.11 with idna 3.3 | 427 |
| Python 3.11 with idna 3.13 | 303 |

So tr46 would nearly cure JavaScript. It is 239 kB when minified, so it should be imported only under Node, and not by the page. It was not adopted, and what it takes that Go refuses was not counted. A newer idna does not cure Python, since it still asks the interpreter for each letter's direction.

**The test.** `TestNodeTakesEveryNameThatTheOperatorsTake` in internal/gateway/web is expected to fail.
