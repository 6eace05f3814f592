# Owning a name in a browser

## The problem

The page could only read. A browser cannot reach the operators' own ports, and a claim that is posted to one gateway is that gateway's to take. The gateway also serves
the page, so it may be a liar's twice over: in what it answers, and in the code that it sends.

[With sealed claims](#with-sealed-claims), at the end, says how a browser claims today. What the sections before it say of notices and five seats was true of the second core.

## Against a gateway that lies in its answers

| Where the page learns the seats' addresses | |
|---|---|
| In the roster | Each new mirror would need nine offline keys. |
| From the gateway's word | It could list five of its own. |
| **From the gateway's list of [warrants](mirrors-for-crowds.md)**, each checked against the roster | Chosen. A liar can choose which seats, or show too few, but any five include an honest one. |

- The notice goes to five seats at random, since a page does not know which are near. It goes to all the rest if those are 1.5 s late.
- A gateway that shows the liars and one honest seat would leave all to hang on that one. So when it shows fewer than nine, those seats are asked for the rest.
- If fewer than five are shown, the claim is not sent. Falling back on the gateway would reward the one that hid them. The page offers that only for a gateway on the owner's own machine.
- Requests are plain text, which needs no CORS preflight. A preflight would give a near liar the name one round trip before the honest seat had it.
- No timer runs in a phone that sleeps, so the age of the notice is checked by the clock just before the claim is revealed.
- A claim has no records. Checking them takes the gateway's parser, which would show it the name. A second parser of zone files, in JavaScript, did not seem worth its lines.

## Against a gateway that sends other code

Nothing in a page helps: a hash or a signature would be checked by the code in doubt. So `ark page` writes the page as one file, with the genesis file inside, whose policy allows
only its own script. We did not add a button that saves the served page, since that would keep a liar's page just as well.

## The key

| | |
|---|---|
| In the browser's storage | It goes when the site's data is cleared, and tomorrow's page from that server can use it. |
| A download, and a box to tick | It proves nothing. |
| **A download that must be opened again** | Chosen. It shows that the file is there and that the passphrase is known, and it is how the key is used on every later day. |

The file is the command line's. The script grew from 68 to 204 kB, most of it for [age](https://age-encryption.org), which a key with a passphrase needs.

## The list of names, and the form

A trial as a new user found that Enter in the name's field claimed it at once, that the page forgot every name, and that an owner had to know zone files.

- Enter now does nothing but point at the two buttons. Making it look the name up would be as bad, since that shows a free name to the operators. The page cannot know that a name is free before it asks, so it warns
  before every lookup but those of names on the owner's list.
- The list is kept in the browser. An index of owners at the mirror could not be proven complete, and asking it would show the mirror the key. The list is not refreshed when a key is opened, since a burst of lookups would tell the mirror the same.
- The form reads the text line by line, and writes back untouched lines as they were. Having the gateway parse the text would let a liar choose what the form shows, and writing all the lines anew would lose comments and bury the change in the diff.
  The form only splits lines, and gives up on text in which one line changes the meaning of others. Whether a record is valid is still the gateway's advice.

`TestNewcomerOnAPhone` goes through all this with taps and keystrokes, 360 pixels wide. Screenshots showed that after a claim the editor opened below the edge of the screen, so it now checks that too.

## How we know

`TestOwning` runs Chromium against 13 operators. Four are thieves, their mirrors drop notices and forge certificates, and the gateway lists those, forged warrants, and one honest mirror.
It failed with each of six rules taken out: five seats, distinct seats, the warrant's signature, no lookup first, the certificate's signatures, and its name. Its notice is of 5 s, to pass on a
busy machine, so it shows the order of events and **not** that 650 ms is enough for a browser far away.

**On a starved machine the thieving operators still win now and then.** These runs had 3 to 6 copies of the test on each pair of cores, beside other work, mostly at load averages of 180 to 390.

| The operators' rules | Claims stolen | |
|---|--:|---|
| 764b7f5 | 1 of 6, and 3 of 77 | In the three, the honest mirror had the claim within 0.6 s of the thieves. Its operator, a backup, bundled it 3 to 7 s later. |
| 20ec05e | 0 of about 50, then 1 of 9 | The cause was not recorded. |
| f49f781 | 1 of 62 | Nor here. |
| 2cc8fd6, 3 copies | 0 of 15 | Each run took 44 to 56 s. |
| 2cc8fd6, 6 copies | **3 of 12** | Not traced. A run that passed took 144 to 235 s, and the honest mirror often refused notices. |

In none was the name shown before an honest seat had the notice. Until the cause is known, `make test` runs it with the lying mirrors and gateway, but **without the operators' theft**. Run it with that by
`go test ./internal/gateway/web -run Owning -steal`. The same runs showed a mirror refusing notices after 150 ms when the rules gave it seconds, which we mended, and the test waiting 30 s
for a page that may rightly take two minutes, so it now waits three. The cluster also failed to start within its 30 s in from one run in sixteen to one in three, by the load.

The library also ran in Node against `ark dev`, on 8 cores of a shared and overloaded machine, over loopback. A lone claim took 745 ms at the median, of 9. Then 64 clients raced claims and edits on two shards for 45 s,
while two operators and two mirrors were killed, and three operators and two mirrors paused. Of 476 names none had two winners, and no saved write was missing afterwards. One claim ended as unknown.
Lone claims then took 1.8 s at the median, and up to 14 s, of which 8 had no quorum.

## What fell short

- A full mirror may close an idle connection between the notice and the claim. The claim then reaches that seat a handshake late, which a page cannot see. We have not measured what thieves gain by it.
- A dead mirror among the five costs a claim one more wait, and a silent one 1.5 s besides.

## With sealed claims

The page now seals a claim itself, so any one gateway may carry it. The difficulty has moved to the gateway: a seat's `Outcome` names a slot, and a gateway that cannot read an envelope cannot tell which slot is the envelope's.

| How an ordinary mirror matches outcomes to envelopes | |
|---|---|
| The browser tells it the slot | That is a hash of the name, which a dictionary undoes. |
| Each `Outcome` names the envelope too | It would work, at 32 bytes on every outcome, for the sake of gateways alone. This is the way to go if mirrors' handshakes ever matter. |
| **A connection for each envelope** | Chosen. It costs a seat what `ark claim` does, and the claim two round trips. A certified mirror needs none to its own seat, whose replies come addressed to each caller. |

Nor can the gateway tell a true outcome from a liar's genuine certificate of some other name. So it gives an envelope to one seat only, and the browser chooses the next, by the rules of the Go client.
A request stays open when its try ends. Otherwise two liars that refuse at once would cut off an honest seat that is merely slow.

The sealer was written from the protocol's text without reading the Go package, and matched every vector at its first run. The text left two things to guess, and now says them: that a name's length counts its `.ark`, and that the id hashes the
envelope's own fields with no lengths. It takes AES from `@noble/ciphers`, which the page already held for age, because WebCrypto is missing from a page that is served without TLS.

**The tests' retry loop is gone.** It pressed the button again after a refused notice, or after a lookup that timed out once. There are no notices, and a lookup now goes on for as long as a write does, which an owner wants too.
The operators' theft is part of every run, since it no longer depends on time: the thieves try each share that reaches them on the browser's envelope, and claim the name at once when it opens.
Four copies of the browser tests at once, on two cores of an AMD EPYC at a load average of 150, all passed.

The library ran in Node against `ark dev` with two shards, all on three cores of that machine, over loopback. A lone claim by a new client took 335 ms at the median of 15, and 1,058 at worst. An update took 96 and 309.
Then 32 clients in one process raced claims and edits in pairs for 60 s. Meanwhile the leader, another operator and a mirror were killed, the gateway was paused for 10 s, and three more operators for 8 s, which left no quorum.
All 584 writes ended as saved or lost, none of 148 names had two winners, and no saved write was missing afterwards. Claims then took 5 s at the median and 16 s at worst. That is one run, and we did not look into how much of it was the clients' one thread.

What falls short:

- The JavaScript client believes a seat that says `bundled` and answers within 2 s. It asks no [witness](hedged-writes.md), so a liar can keep a client that stays at just under 2 s.
- A page does not know which seats are near. After the gateway's nearest, it takes them in turn from a random one.
- A gateway that lies, and hides every honest mirror, can refuse service. The page then says that the outcome is not known.
- It has run only in Chromium, and on no real phone.
