# A faster DNS gateway

**The problem.** Real lookups arrive by DNS. One core of a gateway gave about 20,000 fresh answers a second, half of them signed, where Knot gave 130,000 from a zone that it had signed beforehand. One TCP connection gave 222 a second across real distances.
The goal was 80,000 a core, and 300,000 from one gateway of 8 cores, with every answer still vouched for by nine operators after its query arrived.
