# A Go program trusted retired keys again after a restart

**It is fixed.**

**How it showed.** A program that gave `Dial` only its genesis file heard of a change of roster, restarted, and took a certificate of the retired key for good.

**The cause.** `Config.Memory` [had no default](../safe-defaults.md#retired-keys-were-trusted-again), so the careless call was the unsafe one.

**The first fix.** The default is the home of the `ark` command. Nothing is written there until the roster changes, and a client that could not use the directory went on without it, so that no container would fail. A damaged file still stops `Dial`.
The user's cache directory was the other choice, and is emptied without asking. The command and the lab give `client.NoMemory`: the first stores the changes itself, and the second's clients stand for separate machines.

**What that left,** as a model that read the documents found at 691265f4. A program with no usable home went without a memory in silence. A store that failed was tried again only by `Close`, which a killed program never reaches.

**The second fix.** `Dial` fails unless it can write to the directory or is given `NoMemory`. If a store fails later, the client follows the change, logs a warning, and tries again every 5 s. To refuse the change would leave it trusting the retired keys.

**The cost.** A program with no home, or a read-only one, does not start until it names a directory or gives `NoMemory`. Each `Dial` makes and removes one empty file.

**What is left.** A directory that does not outlast its container cannot be told from one that does. In a browser the library's caller must store the changes.

**The commands, Node and Python** warn when they cannot remember, and go on, so none does without in silence. That run has followed the change, and its answers are right. A refusal would store nothing either, so the next run would be just as exposed.
A server's warning may go unread for months, so `ark dns` and `ark epp`, like `ark mirror`, do not start without a home that they can write to. Commands and servers [try a failed store again](hung-disk-stops-a-gateway.md).

**The tests.** `TestAServerThatCouldNotRememberTheRostersDoesNotStart`, `TestAProgramRemembersTheRostersByDefault`, `TestAProgramThatCouldNotRememberTheRostersDoesNotStart` and `TestARosterThatCouldNotBeStoredIsStoredOnceTheDiskWorks`.
