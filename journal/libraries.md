# Libraries that install and keep up

A trial as a developer found that Python could not be installed, and JavaScript not from a git URL. They did 19 and 43 lookups a second, where Go did 30,000.
Each name had an ask of its own, with nine signatures or more, and Python also made a connection for it. The HTTP API allowed an address 500 lookups a second, so no faster verifier could have reached 1,000.

## Batches

| Option | |
|---|---|
| Native Ed25519 in JavaScript | WebCrypto is asynchronous, and does not follow ZIP-215. The limit of 500 would stay. Not tried. |
| The gateway passes the caller's ask to one server | It would lose the client's hedging, and the caller would have to divide its list by shard. Not tried. |
| **The gateway's client makes its own asks with the caller's nonce** | It needed only that lookups with one nonce may share an ask. |

The client divides a batch by shard, and again when it hedges. So the reply lists each ask by places in the caller's list, and the caller builds it from its own nonce and names.
A batch is answered whole or refused. Otherwise a mirror could answer one name at a time, and never be passed over.

A name costs half a request, besides its bytes. That price is an estimate from the 10 µs that [unpacking and checking one](packed-answers.md#processor-time) takes; the mirror's whole cost was not measured.
All batches together get 25,000 names a second, since the API is one source to its own mirror, and single lookups would be rationed along with them.

`/v1/leaves` took one branch, at the price of the largest reply, which allowed 27 branches a second. It takes up to 64 for the same price, because the server's bound is on the whole reply.

## The worst gap

[The table](../docs/libraries.md#many-names) is from `arklab up` with 100,000 names and one `ark mirror`, which shared six cores with the clients. The lab delays only links that it dials itself,
so a proxy held the clients' bytes for 150 ms each way, and each new connection for 300 ms. It had no slow start and no loss, and the mirror was not delayed from the operators.

In the first run Python's `available` took 12.1 s for 10,000 names at that distance, against 0.9 s on loopback, since it waited for each 16 branches in turn. With eight requests under way it takes 3.2 s.

JavaScript was then the slowest, at 33 s for 100,000 lookups, with Python's run beside it. It hashed each name's whole path, though a sorted batch shares most of them. Hashing each node once for an answer, and running alone, it takes 23 s.
Before that change, 10,000 took it 10.6 s while a bulk claim of 30,000 names shared the six cores.

A Python call takes five round trips, because it connects and asks for the changes of roster each time.

## Python's memory

One file of changes would need a lock, and Python has no portable one. So each chain that has been heard is a file named by its hash, and a start follows all of them, as it would so many servers.
A fork is then just two files. A file is removed only once a longer chain that begins with it is on the disk. A damaged file stops the client, since to skip it would trust retired keys again in silence.

The setting is off by default, as Go's is: a library cannot know where it may write.

## Packages

npm installs a git URL only from the top of a repository, so that has a second package.json. The types are written by hand, because those that TypeScript infers from the older, unannotated sources would be nearly all `any`.

Python's command printed keys in hexadecimal, and scripts may read them. So `ark1…` is a new field, `owner`.
