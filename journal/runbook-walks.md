# A tester on lives, bases, budgets, revisions and rescues

A tester, a model that had written none of the code, read the operators' side of protocol 5, and then ran it where two of its parts meet. It found three bugs, which are fixed:

- [old-vouch-in-a-spares-life](bugs/old-vouch-in-a-spares-life.md), by reading, and then in the simulator;
- [statement-keeps-a-lost-sheet](bugs/statement-keeps-a-lost-sheet.md), by reading, and then on real processes;
- [check-ignores-the-archive](bugs/check-ignores-the-archive.md), on real processes.

## The walks

A script took random steps of the manual on real processes, each machine with its own installation, notes in memory and boot. Most walks had 4 operators and 2 shards, some had 7 and one had 13. One client updated names, a sponsor claimed others, and a reader looked them up.
The build had segments of 8 pages, a base after 200 kB of replaced records, and a slow copy of the history. Later walks also had sheets of bills for 6 s. So every step met segments, bases and archives.

Each lookup had to show every write that was saved before it. After each step all operators had to be ready, and writes had to go on. At the end all operators' statements had to agree with each other and with the names won, and every directory had to pass an audit.

The 36 recorded walks saved 107,691 writes, and had 284,812 lookups answered. They had no liars, and the machine was overloaded, so they say nothing of time.

| Steps | What was varied |
|---|---|
| 74 rescues by all parties, in which no write may be lost | in a draw; within half a second of a change of roster or of revision; with a survivor that still copied its history; with `apply` killed and repeated |
| 46 rescues that left parties out, and so could lose writes | Those were ahead of the plan, and ran on or halted late. Sometimes only one shard had lost disks. Writes from before such a rescue were not demanded. |
| 88 lost disks | with or without the archive and the rollback guard; seeded from a peer's archive; killed while catching up |
| 52 changes to an archive | added, given up, emptied, or put back from an older copy; a file lost, damaged, or swapped for another |
| about 50 amendments, 15 replaced operators and 8 new keys | followed at once by restarts, boots, lost disks or a power cut |
| 28 power cuts of all machines, 22 moves and 13 restored backups | A power cut was a kill and a new boot, and dropped no unsynced write. |
| 4 rolling upgrades to a made-up revision 4 | Each start took either release. One operator was left behind through restarts, lost disks and amendments, and then upgraded or took part in a rescue. |

Only the statements differed. In three walks a claim during draws outlasted the script's two minutes while the registry was halted, which [the manual allows](../docs/launch.md).

## The daily budgets

Four unchanged operators had the least budget. A mob updated 3,000 names of 4 kB, from the same address as an owner. Every lane of updates settled at 39% to 45% of its savings, through restarts, two lost disks and a power cut, and was full again after an amendment. Each of the owner's 16 updates was saved within half a second.
A restart forgets who is resting, which gave the mob about 2% of a lane's savings each time.

## Read, with nothing found

- Whether a mob's losers, a liar's repairs or a new connection can spend an honest lane. A source keeps its id across connections, relays and the porter.
- Whether a twin of a change, or a list that is refused, can leave [the follower](one-follower.md) on a forged branch. A server's news begins with the change before.
- Whether a liar's copy of a bundle can spoil a rescue's replay. It cannot, but the simulator never tried it, since a plan keeps the last copy and the liar's came first. It now comes last too, with bare envelopes.
- Dead code. `deadcode` found one function.

The three open bugs [old-halt-stops-a-moved-directory](bugs/old-halt-stops-a-moved-directory.md), [late-founders-need-a-vouch](bugs/late-founders-need-a-vouch.md) and [change-in-a-window](bugs/change-in-a-window.md) were read again. Each cure that came to mind adds a rule or a stored fact, so none was built.
