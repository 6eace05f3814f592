# A plain claim of a released name always lost its draw to one with `--from`

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Two people claimed a released name in one window. The one who gave no `--from` won 0 of 25 races, and got no `.lost` file.

**The cause.** Every claim begins as version 1. That envelope waited out the window, and only then did the client claim the right version.

**The fix.** During draws the client looks the name up privately while version 1 is being sent. If the name is released, it claims the next version at once. Reading first would delay every claim of a landrush.

**The cost.** During draws each claim has a private lookup, which the claims of one client share. The envelope of version 1 is still paid for. A claim in the last moment of a window may enter the next.

**The test.** `TestAPlainClaimOfAReleasedNameEntersTheSameDrawAsOneThatNamesTheRelease` in client.
