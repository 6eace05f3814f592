# On few processors, a registry took a minute or more to be ready again after wipes and an outage

**It is fixed**, by the cure of [one-liar-spends-the-rejoins](one-liar-spends-the-rejoins.md). Release 691265f4 has it.

**Found by** a tester, a model. With 26 operators on 3 or 4 shared cores, two parties were wiped and eight restarted. The registry was not ready 90 s later. No answer was wrong.

**How it was reproduced.** Thirty runs that judged only the clients' requests all recovered. The tester had also demanded that every operator be ready. With its harness on 3 cores, beside loops that took the cores for 5 s in 8, that took:

| Busy loops | Release 691265f4 | Now |
|--:|--:|--:|
| none | 36 s | 12 s |
| 6 | 61 s | 23 s |
| 24, in two runs | 48 and 58 s | 21 and 28 s |

No run reached the tester's 90 s, so it is an inference that its runs had the same cause.

**The cause** is no backlog. Starved founders start late, and their rejoins used the day's two free ones. The wiped operators then had to wait until the epoch had had 30 checkpoints, and a checkpoint took up to three times as long as usual.

**The fix.** A seat's first rejoin of a day does not wait. A later one [still does](killed-rejoin-starts-again.md), and for longer where checkpoints are slow. A load that the processors cannot carry before a fault is not carried after it either.

**The test.** `TestWipedOperatorsReturnSoonThoughCheckpointsAreSlow` in the simulator, with a mutation under which the return takes 47 s.
