# What is served has one home

**The problem.** Testers, all models, found a dozen ways in which an owner was told "Saved" and visitors got something else. Each writer judged the name's own text. Each gateway merged the manager's text, and then removed lapsed records in its own way.

**The design.** `zone.Serve` says what a name serves. `zone.FindKeys` says which keys a visitor accepts, over any source of answers: the proxy gives it proven ones, and writers give it a `Served`. `zone.Compare` judges a write by two of those. JavaScript has all three, and Python, which neither writes nor connects, has the first. They share the cases in internal/gateway/zone/testdata.

One run of 20,000 random cases compared the three languages. Python agreed on all. JavaScript differed on 73, in which a manager added a record that the owner had too, and was corrected.

## Lapsed records

| Option | Why not, or why |
|---|---|
| Remove them after the merge, as before | The merge decides by what exists, so a record that was then removed could displace a guard |
| Remove them from both texts, and then merge | An owner's lapsed delegation would pass to the manager, with its key |
| Object by the owner's text as it is written, and decide all else by what is left | Chosen. A guard keeps the manager's wildcard from the lapsed host |

The first guard for a lone DS record hid the owner's own wildcard, and an older random test caught that. Such a host now gets none. So a manager's records at a wildcard that the owner shares still answer there.

To look up every server's name for every query would let one unreadable name take a whole site down. So the DNS gateway looks up only those that bear on the answer: a lapse changes nothing outside its own delegation, and so matters only over the host, under its first missing label, at the wildcard, or over its servers' addresses. The seeded test compares that with a reader that looks up all, and fails at its 36th seed if only the first of those counts.

## Whose key

| Option for an alias that has a pin | Why not, or why |
|---|---|
| It takes none from its target, for any port | `www CNAME @`, pinned for 443, would lose the owner's own other ports |
| None from another registered name | The manager could still take a port, if the target is its host |
| None from another party | Chosen |

After a transfer the manager's pins are the owner's, so the last rule no longer sees them. The copy is therefore checked to give each of the owner's hosts the same keys. Where it would not, the host gets a guard, or a pin that matches no key.

## What needs a yes

To ask about every answer that changes would break tools that count on plain DNS: a TXT record for a new host takes that host from a wildcard, and external-dns writes those all day. So a write asks only for what its text does not say. A record of the same host and type, a new alias or delegation, and the dismissal of somebody else's manager are plainly meant.

A tester's leads added three cases: a claim's pins are judged too, a pin that an alias leads to needs no address, and an owner's new line for a server asks before it renews the manager's lapsed one.

Nothing in the registry says which names include a name. A manager's edits are therefore judged as its customer's only if its own comment or its spelling names one, and a lookup confirms that. The spelling alone would let a stranger claim the shorter name, and have the manager's edits refused. A shared key [was no better](bugs/stranger-passes-for-the-managed-name.md), so the manager's key must have signed.

## Protection

`ark protect` left the records in the name, where they won over every everyday edit. To refuse those edits would have been true, and of no use. So the records move, and a thief of the everyday key can now change them until it is replaced. An owner can put a record back with two keys.

Recovery left the manager with the lost key. Who holds it now is not enough to go by, since a thief can move it to another key. So every owner since the appointment counts. A sole owner's change of key only warns, since that key has signed, and may be meant to go on managing the name.
