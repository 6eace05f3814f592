# Finding a seat's relays

## The problem

An operator's link is what runs out first in a landrush, and about a quarter of its packets were for clients: their races of TCP connections, their handshakes, and their outcomes.
A seat could already certify mirrors that take all this for it, which we call its *relays*. But a client used one only if it was told the address with `--relay`, so no crowd ever did.

We wanted a client with only the genesis file to find them, at no extra round trip. A lying seat must not be able to send a crowd to a stranger's address, or to wear a client out, and a dead relay must not take its seat with it.

## The options

Only the last was built. The others were reasoned through.

| Option | Why not |
|---|---|
| The operator redirects a client after the handshake | A one-shot client pays two more round trips, and the operator has still paid for the race and the handshake. |
| The operator names its relays, and the client moves later | One-shot clients make most of the handshakes, and never move. And a liar could name anyone's address, since a warrant is only its own word. |
| The same, but five operators must vouch for the address | That is safe, but a client must connect to five or more operators in order to stay off them. |
| Race the genesis file's mirrors, and count each as the seat whose warrant it shows | The genesis file can never change, so a later operator could have no relays. The nearest mirror may be nobody's relay, which costs a handshake to learn. |
| A convention in DNS, such as `relays.` before the operator's host name | Every client waits for a failed lookup at each seat that has none, and a seat with a bare address can have none. |
| **The roster lists each seat's relay addresses** | Chosen. |

Finding them takes no message and no cache. The addresses are signed by nine offline keys, as an operator's own are, and a client follows changes to the roster already.
We had [rejected this before](mirrors-for-crowds.md), because each new machine would need those nine keys. That was too quick: the roster need only hold a host name, and the warrant still says which machines count.

**What it costs.** A seat that named no relay address needs one change of roster to get one, and clients with only the genesis file go on making their first connections to its operator.
A seat can point its host name at a stranger, at the roster's port, as it always could with its operator's name. The three other verifiers had to learn the new list. It comes last and is left out when no seat has relays, so older rosters keep their bytes and ids.

## Falling back

A client tries two of a seat's relays, chosen at random, and then the operator. A relay has one second to take the TCP connection and one for the handshake. A relay that fails at TCP is passed over within the same race, so its seat
loses no time. One that fails later ends the attempt, since otherwise a liar could win the race once for each of its addresses. So an attempt at a seat costs at most three dials and one handshake.

Three things were wrong with the old fallback, and would have shown only once every client used it:

- **`ark status` would have shown the relay's state** as the operator's, and a change of roster would have counted a dead operator as live. Status now has a connection of its own to the operator.
- **A relay that was cut off from its operator** refused every write as "not ready", and kept its clients. They now hang up on that, and on a relay that ignores a ping.
- **A client that had fallen back never returned**, so every restart would have moved more of the crowd onto the operator for good. It now tries a relay once a minute.

## What it spares the link

`claims.json` at a scale of 0.008, with no liars, `--mirrors 13 --wan wan.json --network packets --loss 0.1`, on 5 cores of an AMD EPYC that other work shared. That is 5,877 operations in 41 s, a quarter of them one-shot.
The counts are of all 13 operators' links, both ways, with headers. These three runs were built without the padding that opens TCP's windows, which in other runs moved the column of mirrors between 40 and 128 MB.

| One run each | With clients: packets | MB | With mirrors: packets | MB |
|---|--:|--:|--:|--:|
| Clients on the operators | 116,549 | 30.3 | 45,280 | 29.5 |
| `--relays` | 0 | 0 | 83,309 | 52.2 |
| `--relays`, whose pings no longer fetch a checkpoint | 3 | 0.0 | 78,829 | 47.4 |

So serving the clients took 116,500 packets and 30.3 MB directly, and 33,500 packets and 17.9 MB through relays. With the four liars, and padding, the clients' packets at operators went from 124,765 to 109.
Nothing was refused or unresolved in any run. In one more direct run the machine was starved, clients hedged and retried, and they took 328,692 packets. The machine was too busy for any time to mean much, so **the effect on latency has not been measured**.

At this rate nearly every claim has a list of winners, and a packet, to itself. A real landrush should do better, for the next reason.

## One certificate for a list

Most of an outcome is the nine members of its certificate, and all claims in one list of winners share them. Operator and relay now each remember 256 recent lists, and an outcome of one of those crosses without its members.
The relay asks for that when it connects, so the two can be upgraded in either order.

These are the encoded outcomes from operators to relays, for half a second of claims from 100 clients, with 13 operators on a simulated clock and no delays. One run each.

| Claims a second | Whole: number, mean bytes | Abridged: number, mean bytes | Mean of all, bytes |
|--:|--:|--:|--:|
| 200 | 96, 1,472 | 4, 273 | 1,424 |
| 2,000 | 312, 1,601 | 688, 373 | 756 |
| 20,000 | 339, 1,923 | 9,661, 451 | 501 |

An update's certificate is its own, and is always sent whole.
