# Four bad leaders could stop claims for 45 s

**Found by** the review of d98578b, in its part on progress, and also in its check of the promises on real processes.

**How it showed.** After some earlier changes of leader, on a network that was timely throughout, four bad leaders each got a patience of 9.6 s or more.

**The cause.** Every change of view counted as a sign of a slow network, and only time took one back.

**The fix.** The count is wiped out once a view has decided all that was waiting for it and nothing has been late for 1.2 s, at any point in that view. Of the views that nine enter promptly, [only every other one](feigned-promptness.md) has the longest patience. Four bad leaders then cost a claim about 7 s.

**The tests.** The tests `TestBadLeaders…` in the simulator, with a mutation.

**The cost.** On a network whose speed comes and goes, more honest leaders are deposed before one has the time that it needs.

**What is left.** If trouble that has deposed three leaders or more ends just as liars come to lead, some of them have a long patience, and a claim took 12 to 27 s. [The threat model](../../docs/security.md#a-lying-leader) says why no rule avoids that.
