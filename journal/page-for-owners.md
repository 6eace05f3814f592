# A page that loses nothing, and signs only at home

## The problem

The page at db7e27c was tried as a new user would, in Chromium. The ordinary path worked. But a second save after a lost race deleted the other writer's records, a transfer or a reload dropped unsaved rows, a double click
made two keys or forgot two names, an old answer still said "just now", and a mirror that hung cost a lookup 40 s. Besides that, every mirror's page invited people to open their keys, with only a note that its server could steal them.

## Which copy signs

| Option | |
|---|---|
| Keep the warning | One faulty operator could still take keys, from people who had learnt that this is normal. |
| Have the server decide, and send a page without the forms | A proxy hides whether the listener is local, and a file from `ark page` that is uploaded somewhere would still sign. |
| **The page looks at its own address**: a file or loopback signs, and all else removes the forms | Chosen. |

This does not stop a dishonest server from sending forms. It only makes any such form a sign of theft. The page offers no download of the copy that signs, since that would come from the same server.

## A claim that is repeated

`claim` signs version 1 alone, and `reclaim` takes the version of the release. The Go client goes on past a release if the history shows no earlier claim with the same owner and data. The JavaScript client takes the simpler rule, at the
price of a second call. The page asks before that call, since its note of an earlier claim may be on another device, or blocked.

## After a lost race

| Option | |
|---|---|
| Keep the owner's whole text, and show the diff again | This was the fault: the other writer's record is one red line among several. |
| Show the newer version, and drop the edit | Safe, but the work is lost. It remains as the fallback, with the changes on the screen. |
| A merge of lines, as diff3 does | Not built. Two records added at the end would conflict, which is the commonest case, and a line that inherits its host can move to another host in silence. |
| **A merge of records, each known by its host, origin and words** | Chosen. The result is read again, and refused if any record has changed its meaning. |

One case needs another ancestor. If the winner is the page's own earlier write, whose reply was lost, then merging against the old version would bring back what the owner has just undone.

## Mending zone text

A second copy of `zone.Mend` in JavaScript would drift from the first. Signing whatever text the mirror sends back would let a liar change one digit, and rely on the owner's eye. So the mirror mends, and the page takes its text only if that
adds dots and quotes, converts hosts or tidies spaces, on lines that the owner has typed. [What a liar can still do](bugs/page-trusts-the-mirrors-mending.md) has its own page.

## What is a name

The rules of RFC 5892 are written with the browser's own Unicode properties, so the page carries no tables. In Node 20, 297,508 names (each assigned code point below U+32400, alone and between two letters) were compared with `record.Canonical`.
The page refused none that the operators take. It took 225 that they refuse; those that were sampled begin with a mark or an Arabic-Indic digit, which are refused since, or break the rule for right-to-left text with a letter that Node's URL parser does not know.

A wrong guess: that the operators count "hyphens in the third and fourth places" in characters. Go's `idna` counts bytes, so `éb--cd` can be registered and `é--cd` cannot. The page follows the operators.

## A mirror that hangs

The Look up tab had a `fetch` of its own, and the client learnt of other mirrors only at its first write, from the gateway that was hanging. Now every read is hedged, and the warrants are fetched at the start and stored.
At first only the tab's reads remembered the mirror that had answered, so each step of a claim waited for the gateway again. These are single runs of the file from `ark page` against `ark dev`, on a machine with much other work:

| With the gateway paused | Only reads remember | All requests remember, two runs |
|---|---|---|
| The first lookup | 3.5 s | 3.3 s in the first |
| Opening a name | 2.9 s | 0.2 and 0.5 s |
| An edit | 1.6 s | 0.8 and 0.6 s |
| A claim | 9.4 s | 3.9 and 1.2 s |

With five operators paused, the page said so after 5.4 and 3.3 s. *Stop waiting* abandons a write and does not cancel it, since what has left cannot be called back; the outcome is then *Not known*.
A copy whose gateway is down at its very first use still knows of no other mirror.

## Tests in Firefox

chromedp cannot drive Firefox. But Firefox speaks WebDriver BiDi by itself, and each of the eight things that the tests do to a browser takes a command or two, so they go over a plain WebSocket.
