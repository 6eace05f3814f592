# Managers in the page

**The problem.** The page judged a name's own text, and visitors get that merged with a manager's. A tester, a model, met six faults of that kind in following the manual. [The merge and the comparison](what-is-served.md) are the library's. The page had to learn when to call them, and how to copy records without the gateways' parser.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is a manager known? | By its comment or its spelling, as `ark` does, and by the owner's other names. Each is verified by a lookup. | Treating every included name as a manager: a real site that another name includes would have its hosts misread. Those get warnings. |
| When is that looked up? | In the background when a name is opened, and again at each review. | Before the editor opens: an owner's edit would depend on another name's shard. |
| How are records copied? | As their lines are written, and then merged again to check. | Printing the merged records: the page's have no TTLs or comments. Asking the mirror to print them: it could change an address. |
| Which of a manager's lines go into the name itself? | Those that the page understands. | All: [that gave the manager a key](bugs/page-copy-gives-the-manager-a-key.md). Refusing a text with any other line: a thief could block the recovery with one. |
| Is a transfer that dismisses a manager one write? | Two, the dismissal first. The site is up and the lost key is out after either. | One: the library's transfer keeps the data, and a change that is sent again is either an edit or a transfer. |

## Wrong guesses

- That the page's merge could be trusted to say which lines are hidden. A comparison with the gateways on 5,000 generated pairs failed on `*.www NS`, which they do not read, so the page dropped a record that was served.
- That moving a name's records to a manager changes nothing for visitors. It does if another name includes the first, since a manager's manager is not served.
- That a manager which belongs to a key that is kept is safe, and that a shared key shows consent. A thief can give a name to any key, and a stranger can list any.

## What a review costs

The time from the press to the review, in Chromium, with four operators on loopback, on nine cores of a busy machine. Each row has seven runs, and includes the test's polling every 20 ms.

| The name | First | Median |
|---|---|---|
| has no manager | 53 ms | 37 ms |
| is a manager | 78 ms | 77 ms |
| has a manager | 67 ms | 65 ms |
| is a manager with 1,000 versions | 571 ms | 83 ms |
| has a manager with 1,000 versions | 609 ms | 61 ms |

The first review of the last row took 2.8 s while three parts of the page each walked the history. They now share one walk, and later ones read only newer versions. The table is from before a manager that has no comment had the other name's history read too.
