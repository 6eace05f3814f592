# What no protocol can do

[The limits](../docs/security.md#limits-of-safety) say where the registry stops. These are the arguments that a better protocol could not go further, and the runs behind the figures on that page.
Each argument shows two histories that look the same to somebody who must act differently in them. Such an argument is only as good as the duty that it assumes: two that once stood here assumed duties of our own invention, and [five-snapshots](bugs/five-snapshots.md) and [two-ends](bugs/two-ends.md) were cured by giving those up.

## A restored disk

No protocol can tell a restored disk from a good one, and also go on by itself after a restart beside four silent operators. Split the 13 into one operator, X, and three groups of four: L, A and B.

1. While B is silent, L, A and X must save a write, since B might be the faulty four.
2. In fact L lie and B are only slow. X is now rolled back to before the write, L pretend to have gone back too, and A are cut off.
3. To X and B this is the same, message for message, as a run in which nobody lies, A crashed before any write, and X merely restarted. There nine honest operators are in touch, so they must answer and take writes.
4. So they do that here too, where the answer is stale and the write is a second certificate.

With no liars, the same argument covers five machines that are rolled back at once, which looks like a power cut. Only a counter that cannot be rolled back would tell the two apart.

So the registry does not go on by itself there. [A note in the machine's memory](note-in-memory.md) is such a counter for a restart of the process, and after a boot a person must vouch. A machine that is resumed with its memory takes the note back too.

## A key that runs twice

Copy X's machine whole, with its memory, and run both. Let one copy reach only L and A, and the other only L and B. Each is then, message for message, an operator that has paused beside
four silent peers, and so has to vote. The liars in L can lead the two to vote for different things. The copies share nothing by which one could learn of the other.

A second process that began on an empty directory speaks only in the epoch that grants its request. The first can still contradict it, if it restarts into that epoch, is needed there, and hears only from peers that have seen nothing of the second, or hide it.
To the first process, the grant looks like that of a request which it made before its restart.

## Retired keys

**No verifier can close this.** Take a registry that has never changed its roster, and let a reader accept an answer from nine of its operators. Now let the same registry have retired five of those nine, whose keys the attacker has, with the other four lying.
The attacker can send the reader the very same bytes, for any nonce and at any time, and the reader has nothing else to go by. So a verifier that works in the first registry is deceived in the second.
Only something from outside can tell the two apart, such as a limit on the age of the roster, or the changes themselves.

## Forged branches

A reader that is shown two chains of rosters stops. No rule does better. Let chains A and B part at some roster, and let each go on to replace all of that roster's keys. If A is true, the attacker has all those keys, and can make B with newcomers of its own, and run all of B's operators.
If B is true, it can do the same for A. It also chooses which chain a reader hears first, and for how long. So whatever a reader sees when A is true, it can be made to see when B is true, fresh answers and all.
A rule that goes on with A in the one case goes on with A in the other, and gives wrong answers. A reader must therefore stop in both, or be deceived in one. We chose to stop.

It does not help a reader to have followed the true chain for years, from before any key was retired. A reader that was set up later, and was shown the forged chain for as long, has seen the same. Nothing that is signed bears a time that a forger
could not choose, and one rescue can retire every key at once. Only the reader's owner can know that it heard early, and can say so by [saving what it knows](../docs/operating.md#handing-out-the-changes-of-roster) as `genesis.rosters` before there is any fork.
Nor does it help to prefer the chain that has retired enough keys to explain the other, since a forger can make its own do that too.

An operator keeps the chain that it had first. It could do no better. It sees no more than a reader does, so if it went over to the other chain, or stopped, the forger could make every honest operator do the same on the true one. One that has been set up on a forged chain counts among the 4, and needs a new key and new directories.
What it signs on a forged chain does not verify on the true one, since each signature covers [its roster's record](../docs/protocol.md#4-batches-and-certificates). That is not so for what it signed under protocol version 2.

## A long patience

**If a spell of trouble ends just as liars come to lead, they have a long patience too**, and four in a row have then stopped claims for up to 11 s in the simulator. That was 27 s [while slow votes counted against a leader](the-leaders-own-part.md). No rule avoids that. Until a leader has decided something in good time, a network that is still slow, with liars who
answer quickly and do not vote, looks just like a quick one whose leader lies. So either some views have a long patience, which a liar may come to lead, or such a network never decides anything.

The doubling has a price on an honest network too. In the simulator, with four liars silent and the others deaf for 2 s in turn, the first claim took 10 to 13 s in 20 seeds. A convicted liar gets the doubled patience like any other leader, and liars who end an epoch can take a needed doubling away.

## A proxy on the same machine

The server cannot limit a local proxy's callers in the proxy's place. It sees one address, as it would for a busy program on its own machine, so it can only give all the callers one budget or none. Either way one of them can take what the others need.

## Why four liars cannot abuse a rescue

| Four liars, with their offline keys | Why they cannot |
|---|---|
| cause one | It needs 9 offline keys. |
| replay one | It names the registry and the roster before it, and a version that is known is skipped. An operator refuses to apply it over votes that it has cast since. |
| pass off the plan of one that was called off | An offline key signs only with the code of its party's present halt, which that plan lacks. **The offline machine cannot check that a code is the present one**: a party that gives an old one counts among the 4. |
| fork one | Two would need an honest key to sign both, and `ark` refuses that, even if they follow different rosters. Choosing other signatures makes no other record. |
| invent its contents | Five honest signers have each worked the plan out. **The offline machine cannot check that**, having no ledger: a party that signs a plan which someone else made counts among the 4. |
| take it further back | Each honest signer's checkpoint is kept, and each write since the last rescue that its survey proves is carried over. That is no help if no honest signer has a disk. |
| keep the old registry going | Five honest signers have halted, of every roster that a shard may still be under, unless the plan was told to go on without an outgoing operator. So even a reader that has not heard of the rescue gets no fresh answer from the old roster. |

A change of roster that was certified as the disks were lost, and that no survey knows of, is a rival of the rescue. A client that is shown it first gives it up for the rescue, as soon as any server shows that. Until then it can be shown what the rescue gave up, and may take honest operators' words
from either side of it for evidence. Unless a retired offline key is among them, some honest signer of any rescue has also signed that change,
and refuses until the plan makes it too, or the parties decline it.

## A write whose signers are all gone

Let five honest operators and four liars certify a write, while the other four hear nothing of it. The five lose their disks, and the owner is away. Every disk that is left, and all that the liars choose to show, is now as it would be if the write had never been made.

In that other history the registry must sooner or later take a rival, or it could never take any write: the write may be of any name. Nobody can tell the two histories apart, so it takes the rival in this one too, and one of two saved writes is lost.
To let a late certificate overrule the rival would only choose the other. It takes all nine signers to fail, and a crash is no such failure, since it keeps what is durable. Only the owner is sure to hold the certificate, so owners' programs hand it in when they hear of a halt.

The same holds of a slot that an older rescue froze. The ledger is the same whether a certificate for it exists or not, so any rule that thaws it without one can give a saved write's place to a rival.

## Runs behind the limits

These are of the release that spoke protocol 3, or of earlier builds.

- **Races.** Liars who did not lead won 127 of 150 three-way races in the lab, and all 150 when one of them led.
- **A leader within 1.2 s**, before leaders were [judged against their peers](judging-the-leader.md), kept claims at about 2 s. Seats took that for overload, and in the simulator 3,000 claims a second were saved, of 20,000.
- **Holding up a recovery.** Three liars who kept their lanes full of updates that were certified early, and kept those out of the log, stretched the end of an epoch to between 2.5 and 2.8 s, in five seeds of the simulator. With the liars merely silent it took 0.5 to 0.7 s. A claim that had to wait for one change of leader took 1.2 to 1.4 s in the same setting, so **the attack adds about one and a half changes of leader**.
- **After a restart of more than four**, beside three liars and on starved machines, fresh lookups [waited for 27 s and more](wide-check.md#two-stalls-explained).
- **The strongest attack** is in [the runs of the third core](reports/third-core.md#under-attack).
