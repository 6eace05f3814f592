# `--replace` could pick another operator than the one that was named

**Found by** a second reader of the fix for [operator-name-taken](operator-name-taken.md).

**How it showed.** It was read from the code, and shown by tests. An operator chooses its own name. If it was called `3`, then `--replace 3` drafted the replacement of seat 3, and left it seated.
And `ark rescue plan` still [accepted a newcomer with another seat's name](operator-name-taken.md), after which that name meant the first of the two.

**The cause.** A number was always taken for a seat, and only `ark roster propose` checked names.

**The fix.** A name comes before a number, a name that two seats have is refused, and a rescue's newcomers are checked too. It costs nothing.

**The tests.** `TestTheOperatorThatIsNamedIsTheOneThatLeaves` and `TestARescueCannotGiveTwoSeatsOneName`.

**Tried against it.** A second reader gave a rescue the seats `2` and `3`, with a liar called `3` in seat 2. Both meant seat 2, so one newcomer was dropped without a word, and seat 3 stayed. That is now refused (`TestARescueCannotReplaceOneSeatTwice`). `ark roster propose` was only read.

A third reader tried 14 more ways to name a seat twice or wrongly: `2` with `02` or `+2`, a name with its number, one file or one key for two seats, a newcomer's own name, and seats that do not exist. All were refused but one, which gives a newcomer the name of a seat that is replaced too, and is sound.

**What is left.** A seat whose number is another operator's name must be given by its own name, or with a leading zero. The bare number means the operator of that name.
