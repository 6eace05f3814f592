# Working with the tools that people already have

A model ran real clients against 95d457b7, and found 19 faults. Terraform called 26 of 30 saved records refused, dnscontrol never converged, and a registrar's billing software could neither sync a domain nor give a customer a transfer code.

## Dynamic updates

The seconds that `nsupdate` takes, with 13 operators on one busy machine under the delays of `wan.json`, and a server that edits an included name. Each cell is the range of five or ten single updates, or of four or eight bursts of thirty processes.

| | One | Thirty at once |
|---|--:|--:|
| 95d457b7 | 0.94 to 0.97 | 15, and a fifth failed |
| Those that wait share a version | 0.67 to 0.84 | 1.3 to 1.6 |
| Both names are looked up at once, and the write uses that lookup | 0.39 to 0.42 | 0.79 to 0.86 |

One update is now one round of lookups and one write, which is the least that a fresh verdict needs. Thirty still took twice as long, since the first went alone and the rest shared the next version.
The latecomers cannot join the first update's lookups, which began before they came. A wait of some milliseconds would gather a burst, and cost every lone update as much.
So if others have come by the end of the first lookups, the server looks again for them all, once. That costs the first update a lookup, and saves the rest a write. `BenchmarkUpdates` gave these ranges of nine runs on 32 cores, with the same delays and no included name:

| | One | Thirty at once |
|---|--:|--:|
| The first goes alone | 0.37 to 0.38 | 0.76 to 0.77 |
| A second look, **chosen** | 0.38 to 0.40 | 0.54 to 0.56 |

What is left grows with the job, since the tools wait for their answers: OpenTofu has ten records under way, and a nightly sync one domain. Judging an update takes the server 0.9 ms in a name of 60 records.

Terraform compares a target with what it wrote, case included. Keeping the case in parsed records would have touched every comparison and signature. So only the text keeps it, and only the update server reads it back from there.

OpenTofu 1.11.5 with the provider 3.5.0, and dnscontrol 4.20.0, both converge in `TestOpenTofuConverges` and `TestDNSControlConverges`. The second runs only where dnscontrol has been built by hand.

## A nominal expiry

A date that is computed from the creation alone needs no store, but a renewal would not move it, and billing software would bill again. So the store keeps it. It moves on by itself once it passes, so that no software calls a domain expired.
It is on by default, since the element is standard and nothing depends on it. A `renew` with the wrong `curExpDate` succeeds, as every `renew` did before, and moves nothing, which also makes a repeat harmless.

## Transfer codes in `info`

Such software either reads the code from `info`, or sets 12 to 16 characters of its own. The gateway cannot tell those from a customer's choice, and a weak code gives the name to whoever guesses it offline. So the gateway draws the code, and shows it.
That is a switch, `--show-codes`, because RFC 9154 exists to keep codes out of stores and logs, and because each domain's first `info` becomes a write. The billing software itself was not run again: the tests send commands of the kinds that its source shows, each in a session of its own.

## Glue and CAA values

An address that no host can have is refused, and a private one draws a warning, since private registries and trials use those. A CAA value that breaks RFC 8659's grammar is refused rather than warned of, because a dynamic update has no way to carry a warning.
