# Go was said to refuse saved lookups that JavaScript and Python accept

**It is no bug.**

**Found by** a model that read the documents, in a sentence of [the journal](../second-verifier.md) that was out of date.

**Why it is none.** Go checks the name of a saved lookup with `record.Readable`, which takes any well-spelt A-label, as the other two do.

**The test.** All three pass the vector "a lookup of an A-label that these Unicode tables reject".
