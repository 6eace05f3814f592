# Frames full of empty elements took gigabytes of the EPP gateway

**It is fixed.**

**Found by** a model that measured real processes.

**How it showed.** 2,000 sessions each sent one frame with 16,000 of `<a/>`, and `ark epp` went from 35 to 1,866 MiB. That takes the registrar's client certificate.

**The cause.** Only a frame's bytes and depth were bounded, and an element takes about 150 bytes of memory.

**The fix.** A command with over 2,000 elements and attributes gets 2306. The same load peaks at 314 MiB.

**The cost.** None: no command that the gateway carries out has a use for so many.

**The other loads**, of 2,000 sessions, in one run each on three cores:

| Each session | Peak, MiB |
|---|---|
| sends `<hello>` again and again, and reads nothing | 164 |
| does so with a check whose reply has 130 kB, the largest | 727 |
| checks 100 names that have 4 KiB of data | 341 |
| asks for the `info` of one name with 200 such versions | 151 |

**The test.** `TestNoFrameTakesManyTimesItsSizeInMemory`.
