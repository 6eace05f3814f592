# Measuring without flattering

**Problem.** The load, the emulated network and the checker share 32 cores with the 13 operators that they measure, at up to
300,000 lookups a second. Whatever they cost is taken from the operators, and whatever they skip could hide a fault.

**Where the delay lives.** Kernel netem needs root and cannot tell 13 cities apart on one address without a rule for each port. A proxy
for each link doubles the system calls. So the side that dials holds both directions in pooled buffers (`internal/lab/wan`). Neither
alternative was built. Profiles of an 8 s run offering 200,000 lookups/s (32 vCPUs of an Intel Xeon, model 207, heavily shared) put the
lines, with the socket calls that any connection would make, at about 9% of the generator's CPU.

**What the checker follows.** Every operation on every name that anyone writes. A lookup of any other name is compared with the
preloaded data, which is derived from the seed, and goes to the checker only if it differs. Following every name would mean signing
its record again to learn the digest, and a map entry for each of 40 million names.

**Latency runs from the schedule,** so a generator that falls behind makes the figures worse, never better. Percentiles are of completed
operations, and the refused and unresolved are printed beside them, and on the line above the headline.

**A wrong guess.** Six goroutines first sent all lookups, each to a random city's client. In one second of that run they sent 55,000 of
200,000 while using almost no CPU; the likely cause is that a wait for any one client's lock held up every city. Each now keeps to one
city. The machine was too busy to measure the difference, so the report counts what was `sent_50_ms_late`.
