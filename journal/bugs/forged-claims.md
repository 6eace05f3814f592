# Eight forgers kept an honest claim from any outcome

**Found by** the review of d98578b, which saw the test fail, and left that as a lead.

**How it showed.** `TestBadSignatures` failed now and then on a busy machine. On one core with `GOMAXPROCS=8`, none of three runs had ended after 50 s: up to 77,000 claims waited for the fold, an honest one took 30 s, and the heap reached 800 MiB.

**The cause.** An operator fined forged updates, and only until their slot was taken. It never fined a forged claim, which is found out only after every operator has opened it. The test passed when its honest calls were over before the first fines had run out. Besides, a forger could escape any fine: a relay dropped the replies to a caller that had hung up, and the gate forgot a source after 2 s, debts and all.

**The fix.** Operators and relays share one `front.Bill`, which fines every invalid write when its refusal is sent. A claim that is its connection's only write is not fined, since that is how [a gateway](gateway-forgeries.md) passes on what it cannot read. A relay remembers a caller until its writes are answered, and the gate remembers a source until its debts are paid.

**Tests.** `TestForgersOfClaimsAreFinedAndGatewaysAreNot`, `TestWhoIsFinedForARefusalThatComesAfterHangingUp` and `TestStayingAwayForAMomentCancelsNoFine`. `TestBadSignatures` is unchanged. On that one core it passed nine runs of nine, and memory grew by 2 MiB at most.

**The cost.** A client whose write is refused for good loses a tenth of a second of its budgets, as it already did at a relay.

**Tried against it.** One forgery on each connection is not fined, but the handshakes hold that to 250 a second, an eighth of the valid claims that the source may make.

**A second reader** followed every lasting refusal back to its cause, and found none that a stranger or a liar can bring on another's valid write. But a claim that came by HTTP to a seat's own mirror counted as its connection's only write, although it had cost no handshake. It is now fined: `TestAForgerOfClaimsIsFinedByASeatsOwnMirror`.

**What is left.** Valid claims are not fined, and a machine that is too slow for the lanes still takes in more of them than it can fold. With an endless flood of those on that one core, honest claims took 3.3 to 4.4 s.
