# One false column could hold up a whole draw

**It is fixed.** It came with [own shares](../own-share.md), and was never released.

**How it showed.** A liar sends false shares for a block, ahead of the honest ones. Every envelope of the block is then in doubt, and each operator asked each peer for the path of every one. In the test that was 33,024 of 33,024.
The end of a draw is one block of up to 400,000 envelopes. By arithmetic, their paths are 60 MB from each peer, which is 14 s of `HelpBytes`. Each of four liars could do it once in an epoch, and it cost them nothing.

**The cause.** Liars were looked for only once every envelope had opened, although the first to open shows who has lied.

| Cure | Verdict |
|---|---|
| Look for liars after each reply, and begin the unopened envelopes again without their shares | Built |
| That alone | Not enough: 32,768 paths. The operator's reply to itself came first, and set off the next request to all |
| Ask only about the first 16,384 envelopes in doubt, until some of those are settled | Built too. It also bounds a loop in the core's turn |
| Try other sets of five shares, and ask nobody | Not tried. There are 1,287 sets, and a misdealt envelope would use them all |

**What is left.** Misdealt envelopes do need their paths. Their fine is taken from the lane's rate and not from its allowance, so it comes too late for a draw. Four liars can enter 123,000 in one window if their allowances are that large, which by the same arithmetic is 4 s. That costs them as many entries.

**The test.** `TestAFalseColumnCostsOneRequestHoweverLargeItsBlock`.
