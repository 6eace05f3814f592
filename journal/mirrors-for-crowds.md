# Mirrors for crowds

## The problem

A review of 05ae98e found that ordinary clients were an attack. A server had 4,096 places and evicted whoever was oldest, in the middle of
a request or not, so 5,000 idle clients caused 4,500 handshakes a second. An address had 64 connections, and of 100 users behind one, 40% were
refused. A mirror stopped at 4,450 HTTP requests a second. Every answer repeated the checkpoint and every change to the roster. And only
operators took writes, so a seat could not grow, and a browser had to show its claim to one gateway.

## A full server

We wanted three things at once: cut off no request, let no mob keep people out, and never keep an operator out. The options below were
reasoned through, and only the last two were run.

| Option | Why not |
|---|---|
| Turn newcomers away | Whoever came first keeps everyone out, for good. |
| Evict at once (before) | It cuts requests off, and the evicted come straight back to evict others. |
| No source may hold more than is left | Those who came early keep what they took, so some forty addresses fill the server. |
| Dismiss a connection, and let it finish in some spare room | A mob fills the spare room by displacing itself, and then wins each freed place by calling faster. |
| Also **keep the place** for the newcomer, but dismiss a source's only connection no sooner than after 10 s | Our first version. In `TestAMobCannotKeepANewcomerOutForLong`, a mob with as many addresses as places took each connection the moment it came of age, and 6 of 32 newcomers were still out after 28 s. |
| The same, but dismiss at once, and let the connection work on until it is 10 s old | Chosen. A newcomer is promised a place at its first call, so being quick earns nothing. |

A dismissed connection may begin only what ends before its old requests do. The gate does not track requests one by one: each kind has a
longest life, which is 4 s for a read, 15 s for a record, and 25 s for a notice with the claim that follows it. So an honest client gets in at once while
the spare sixteenth lasts, and within 35 s otherwise. **A mob with more than twice as many addresses as there are places** can have every place promised
too. Honest clients then get in by luck, and should use another mirror. IPv6 makes such a mob cheap.

A connection with no place waits in a lobby for its handshake, since only its key shows whether it is an operator or a certified mirror. Those take no place at
all. The lobby favours the address from which each last called. Others are told when to return.

## Bytes and questions

Bytes are counted where they leave the socket, below TLS. Padding, unknown messages and HTTP headers therefore need no rules of their own. Connections that a
server dials to an operator have a rate too, and a mirror slows down an operator whose messages fail to verify.

A mirror's questions could be starved in four ways.

- **By a mob's questions.** Peers, and each seat's certified mirrors, have budgets that nobody else can spend. Strangers share one goroutine, and take turns by the work that they ask for.
- **By a mob's watches**, in the queue to the loop. Those of peers and certified mirrors have their own budgets and go ahead. A stranger's is dropped sooner than hold up its connection.
- **By liars.** Four who always said "overloaded" let one honest refusal end a question. It is now repeated for half a second.
- **By the mirror's own readers.** To the operators an uncertified mirror is one source, with no more than each of its readers may ask. In a test, eight readers had a ninth's first lookup
  refused. A mirror that is refused now rations the sources that ask for much.

## Certified mirrors

A **warrant** is the operator's signature on a mirror's key, addresses and expiry. It travels in the TLS certificate, so it costs no round trip, and a client
knows whom it speaks to before it gives a notice. Listing mirrors in the roster would have needed nine offline keys for each new machine. Sharing the
operator's key would have given every mirror a vote. A warrant cannot be revoked before it expires, except with the seat's key.

A mirror has one connection to its operator for writes, and wraps each request with the client's number and address. The operator keeps nothing about those
clients but their tickets, and its desk treats each address as a source. With one source for the whole mirror, 4 of an honest client's 20 claims were saved beside a flood; the test now demands 15.

A relay is one more place where a notice could be lost in silence. The operator acknowledges each request, and the mirror refuses a notice that is not acknowledged in
150 ms. When the connection breaks, the mirror hangs up on all who wrote through it. That also costs them their lookups in flight, but it is the
signal that clients already act on, and it needs no list of what each is waiting for.

Over HTTP silence cannot mean consent, and a page's timers are not to be relied on. So the reply to a notice is held back until it is ripe, and a browser only waits for five replies.

## What was measured

`go run ./internal/lab/readers` against `ark mirror` with the default limits, beside the 13 operators of `ark dev`. There were 15,000 connections, 100 from
each address, and 20,000 lookups a second for 10 s, of names that do not exist, each with its own nonce. All of it ran on loopback with no delay, on 16 of 32 vCPUs of an Intel Xeon
(model 207) that was otherwise busy, with a load average of 20 to 65.

| Two runs, or one | Failed, of 200,000 | p99, ms | Bytes in an answer | The server's CPU for a lookup, µs | Peak memory, MiB |
|---|--:|--:|--:|--:|--:|
| HTTP | 0, 0 | 118, 67 | 3,700 | 298, 268 | 650, 668 |
| HTTP, naming the checkpoint | 0, 0 | 103, 103 | 1,970 | 290, 263 | 676, 710 |
| Native, at a mirror | 0, 0 | 40, 34 | 1,400 | 139, 134 | 673, 675 |
| Native, at an operator | 0 | 31 | 1,400 | 139 | 698 |

CPU includes making the connections. A native answer's size is a mean over each connection's first, which has the checkpoint, and a dozen that do not.

A connection at rest holds 18.5 kB, of which 8.5 is its goroutine's stack; one over HTTP holds about 24 kB. The peaks are twice that, since the collector is given 256 MiB of headroom.
The kernel's buffers are not counted.

The old 4,450 was not the processor: it fits the API's limit of 1,024 requests in hand, at 230 ms each. That limit is gone, since a connection has one request at a time and the gate shares out the connections.
An HTTP lookup still costs about twice a native one, with no part that stands out: the gateway is a client of its own mirror, and verifies what it passes on.

Not measured: these rates with wide-area delays, HTTPS, and how many writes one mirror can relay.
