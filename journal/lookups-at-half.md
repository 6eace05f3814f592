# Lookups at half the cost

**The problem.** A lookup took 25 µs of a mirror's processor, 150 µs when it came from one of 1,000 light readers, and 40 µs of a busy reader's. A DNS answer took 2.5 times as long as Knot's. The aims were 12, 60 and 22 µs, and 1.6 times.

[lookup-cost.sh](../workloads/lookup-cost.sh) measures the first three.
