# Liars could feign a quick network, and so stall a slow one

**Found by** [the second attacker of the fixes](../attacks-on-the-fixes.md#the-second-on-progress).

**How it showed.** In the simulator one honest operator was a second away from the rest. Four liars entered each view at once, and did nothing else. A claim took 106 s.

**The cause.** A view that nine enter promptly had the plain patience, which is too short for that network. Only every fifth view had the long one, which had meanwhile grown to its most, and the liars led four of those.
Giving it to every other view still left 71 s: the liars spent the longest patience four times before an honest leader had any.

**The fix.** Five leaders in a row have 4.8 s, however promptly their views begin, and one of them is honest. Only after them does the patience reach 9.6 s, and only then does promptness count.

**The tests.** The three `TestAttackByFeigningAQuickNetwork…` in the simulator, with a mutation. The seats that took 71 s now take 23 s.

**The cost.** A network that needs more than 4.8 s waits for four more changes of leader, 22 s at least, before it has the 9.6. When trouble ends just as four liars come to lead, they cost up to 27 s, where it was 24.

**Tried against it.** 162 runs had the slow operator in every seat, six sets of seats for the liars, and three delays for their complaints. The worst took 50 s, and is the third test.

**What is left.** An operator cannot tell this attack from four liars who lead on a network that has just become quick, so no rule makes both short. With an honest operator further than a second away, the same attack can pass 60 s. That is [a limit](../../docs/security.md#a-lying-leader).
