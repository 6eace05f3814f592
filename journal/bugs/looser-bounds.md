# A peer can draw more copies of small claims than their cost allows

**It is closed as no fault.** The bytes that it draws are within `HelpBytes`, and a copy costs its sender only its length.

**Found by** a model that read the documents. Three tests had been eased.

| Test | Its earlier form |
|---|---|
| `TestFloodsLeaveMemoryBounded` | Passes with the earlier lanes and 144 MiB, and is still its first case. The 168 MiB are for lanes three times as wide |
| `TestModestCallersShareTheirPartOfTheCores` | Read its bound from a variable that is gone, so it cannot be run, and never demanded a half. The present form states five eighths itself |
| `TestWhatAPeerCanDrawByAskingIsBounded` | Fails |

**The cause.** A copy is charged its length, and no longer its cost, which for a small claim is over twice as much. That was changed on purpose, with [the cures for a full road](../beside-determined-liars.md).

**What was tried.** With [the cost charged again](../../experiments/progress/looser-bounds.patch), `TestAttackByShunningWithWideLanes` fails. Operators that liars shun depend on those copies.

**The test.** `TestWhatAPeerCanDrawByAskingIsBounded` in internal/core/lanes holds copies to their length, in a burst and over ten seconds. Its earlier form, which was expected to fail, is gone.
