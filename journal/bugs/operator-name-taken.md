# `ark roster propose` accepted a newcomer with another seat's name

**Found by** the review of d98578b, in its part on writing, as a lead.

**How it showed.** The draft was written, although `ark genesis create` refuses the same. `--replace NAME` would then pick the first of the two, and `ark evidence` prints only the name.

**The cause and the fix.** The check was missing. The command now refuses, unless the name is that of the seat which is being replaced. It costs nothing.

**The test.** `TestANewcomerCannotHaveTheNameOfAnotherSeat`.

**Tried against it.** A second reader found [two ways round it](wrong-operator-replaced.md), and showed each by a test.

**What is left.** A draft that was made by other means can still have two equal names. `--replace` then asks for a number, and `ark roster sign` shows each seat that changes, with its number.
