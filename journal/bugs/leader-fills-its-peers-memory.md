# A lying leader could fill every operator's memory with unsigned blocks

**Found by** a model's review of the core at 344c211f, and shown on real processes.

**How it showed.** With only the leader's key, an honest operator grew by 20 MB a second, to 2.9 GB in two minutes. Nobody complained, and there was no evidence.

**The cause.** A proposed block had two homes: `offered`, by height, and `blocks`, by digest. Only the first was bounded. A signed block that was then refused freed the height, and the unsigned block stayed in `blocks`. Openings could be piled up in the same way, and blocks that nobody had prepared outlived their view.

**The fix.** A block's only home is its height in the view, or the view's opening, until this operator prepares it or a quorum's votes name it. So the leader alone can add nothing to `blocks`. What is offered is bounded by 256 heights of at most 64 KiB for each seat, and goes with its view.

**The cost.** An operator that was offered a block, and had not prepared it when the view ended, must fetch it if it is decided after all.

**The tests.** `TestALeaderCannotPileUpBlocksAtOneHeight`, `TestALeaderCannotPileUpOpenings` and `TestBlocksThatNobodyHasPreparedGoWithTheirView`, in package `order`.
