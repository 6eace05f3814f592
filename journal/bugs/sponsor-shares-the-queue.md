# A mob delays a sponsor's claims, and a stranger at its address its new connections

**It is no bug.** A model that read the documents raised it. This is an argument, and nothing new was run.

A sponsor is promised its quota, and room of its own at the seat. `TestAMobThatFillsAdmissionLeavesASponsorItsRoomAndPlaces` and `TestAttackByDrainingTheSeatOfASponsor` hold a mob to that. The wait of up to 1.2 s in the shared lane costs only time.

A fine is laid on an address before the handshake, since the handshake is the cost that it spares the operator. Until then a sponsor cannot be told from a stranger at the same address. Its open connections stay, and its client goes on to its other seats.
