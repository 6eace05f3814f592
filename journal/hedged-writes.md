# Hedged writes

The client no longer judges seats: [one schedule](one-schedule.md) has replaced the first part of this page.

A client of the second core sent each write to five seats, and held a claim back behind a notice. Sealing makes the notice needless, and five copies were a large part of the load. Now a write goes to one seat, and to more only
if it is late. That leaves the client two things to work out: which seat deserves to go first, and whether a record is a claim.

## Which seat goes first

A new client adds a second seat after 250 ms, which is before almost any write is over. A client that stays must not do that, or it would send everything twice, so it gives a seat that has bundled for it 2 s. But `bundled` is only the seat's word.
A liar can drop a write, wait for the second seat to bundle it, and then be the first to return the certificate, with `bundled` set. Or it can bundle every write 1.2 s late, and never reach the 2 s.

| Way to find that out | |
|---|---|
| Believe the first Outcome, as the prototype did | Both of those liars keep their place for good. |
| Compare seats' times, as the second core's client did | Not built again. Claims vary from 550 to 1,300 ms for reasons that no seat is to blame for. |
| Go back to 250 ms whenever a write is late | Not built. It doubles the load just when everything is slow. |
| **Ask a witness** | Chosen. One write in 32 goes to a second seat after 250 ms. If that seat had to bundle it, the first had not. A slow log does not change what the witness says. |

The witness may be the liar, so a suspect only goes to the back, for a minute that doubles, and its successor is checked at once.

`TestAClientThatStaysLeavesLyingSeats` played eight kinds of liar (and [now has a ninth](bugs/withheld-outcomes.md)) against a client that writes ten times a second, on a simulated clock, with stand-in seats that certify in 600 ms. The figures are for the worst kind, the four nearest
seats dropping writes, over 1,500 writes from 10 s after the lying began.

| | Writes over 800 ms | The slowest | Copies of each write |
|---|--:|--:|--:|
| A seat whose minute is over goes first again | 45 | 4.4 s | 1.13 |
| It gets one write on trial | 26 | 3.1 s | 1.07 |
| **And it is not the witness, if there is another** | 4 | 0.89 s | 1.04 |

We had not foreseen the second row. The four were pardoned together, and each then slandered the seat before it.

Some things remain. A liar that behaves until it is trusted delays the writes of about the next second, or the next 32, by up to 2 s. One that delays each write by less than 250 ms is never found out.
And when writes take over 2 s, each is sent to more seats, which leave it to the first unless that one's lane is behind.

A claim's third seat comes 1.25 s after its second. At first it came after 500 ms, as an update's does, and that [brought down a landrush](third-core.md#on-real-machines).

## Whether a record is a claim

Version 1 is a claim, and so is whatever follows a release. Such a claim is signed by the owner that it names, exactly like an ordinary edit, so a record that was signed elsewhere does not show which it is.

- Sending it in the clear until a seat says `Unsealed` would show the claim itself to a liar.
- Sealing it until a seat says `Void` would add most of a second to every update.
- **So `Save` and `Submit` look the name up**, which also settles without a write that the version is taken, or cannot be written yet. That tells the operators that somebody is interested in a released name, as
  learning its version already did. `SaveAfter` and `Update` are for callers that know, and version 1 is never looked up.

## What a new client costs

It races TCP connections to all 13 seats, shakes hands with the first two, and sends its write as soon as the first handshake is over, with no ping. The second handshake is made at once because it will be needed 250 ms later, and finding that seat
then would take 12 more dials. In one profile of 3,000 such clients, on an AMD EPYC and over pipes, so without the kernel's part, each took 1.2 ms of CPU: 0.41 for the Sealer, 0.50 for the two handshakes and 0.24 for the certificate.
