# A retired operator whose key was given another seat stayed retired

**Found by** a tester of the operator's tools, on real processes, from a lead that an earlier one had left.

**How it showed.** The registry was one short until a person restarted the process. The runbook has a retired key destroyed, but nothing refuses such a change.

**The cause.** An operator's seat is fixed when it starts, and it looked only at that one.

**The fix.** It stops, and says why. Its unit starts it again, in the new seat.

**The test.** `TestARetiredOperatorWhoseKeyIsGivenAnotherSeatStopsForARestart` in the simulator.

**The cost.** A process that nothing supervises still needs a person.
