# A manager who cannot take the name

A registrar, or `ark updates`, needed the owner's key to change a record, and that key can give the name away. One court order against a registrar, or one break-in at a web server, then undid the registry's whole promise.

| Option | Verdict |
|---|---|
| A second role in the signed record | Not built. A manager that writes versions can keep a cold owner's draft stale for ever, and three verifiers would need a new format. |
| A delegation by NS records | Exists, but the manager must run name servers, and its answers have no proof. |
| `$INCLUDE other.ark VERSION` | Chosen. Operators never read data, so the protocol does not change, and the manager's writes make no version of the owner's name. |

## What "the owner's records win" had to mean

The first rule left out an included record that joined, hid or clashed with one of the owner's. Stating it as a property, that no question which her records answer may get another answer, gave more cases. A test draws 10,000 pairs of texts against that property.

- Any record at a host ends a wildcard there, even a TXT record two labels down. So her wildcard keeps the manager out of all that it covers. That also keeps out an ACME challenge, which is why the manual puts such a wildcard into the included name.
- A DS record or glue joins no set of hers, and yet breaks or redirects her delegation. So does an AAAA record for her name server.
- Her DS may rest on the manager's NS. The manager could then drop the NS and serve addresses, which the gateway would sign. So nothing but a delegation may stand at her DS.
- Merging the raw lines would let an included NS revive one of her hidden lines as glue. Each text is therefore reduced to what it serves first.
- Wrong at first, and found by the random test: her DS with no delegation counted as a host that exists, and so opened a gap in her wildcard.

Not closed: the manager can add AAAA or HTTPS beside her A record, and a CAA record below hers. A CNAME would get around any rule for the latter.

## Releases

A released name can be claimed by anybody, so a line counts only if the history has no release since its version. A cache by name would need care after a rescue, and for lookups that end out of order. What is remembered instead is "from this digest back to that version there is no release", which stays true for ever. A walk that times out keeps its progress, and the next version of a known name costs no fetch.
A manager can still make a history so long that a new gateway answers SERVFAIL for a while. It could as well delete its records, and `ark dismiss` does not read the included name.

## Increments

The primary keeps no zone in memory, and any primary must be able to send an increment from another's edition. So the index keeps, for each name that takes part in an inclusion, its version at each page.

One write can change a hundred records in each of a million names. Three ways to pace that were considered:

| Option | Verdict |
|---|---|
| Delay the next edition | Not built: one manager would delay every owner. |
| A budget that is refilled by pages, so that all primaries agree | Not built: an idle registry adds no pages, so a change could wait for ever. |
| Hold that name's version back by the clock | Chosen. Such an edition takes the serial before that of its pages, so the change gets out with no further page. It is one primary's own, and the tag makes a move to another a full transfer. |

The pacing is by name. Somebody with a million names can split them among many included ones, and multiply what the lanes allow by 16 with no wait.

## `ark updates`

The server looks up what the name includes, and edits that if its keys can. It applies each update twice, to the merged records and to the text, and refuses it if merging the new text does not give the former. Otherwise a tool that deleted one of the owner's records would hear NOERROR.

Run with no `--key`, the server used to take the owner's. It could have made a key and claimed a name by itself, but that would move records behind the owner's back, and leave her key on the machine all the same. So it stops, and prints the three commands. A key that `--key` names is taken as meant.

Writing hosts whole would have tied each record to one includer, but `ark add` and `ark edit` then refuse the included name's text. A comment names the served name instead. The server cannot know of an includer that no server edits for.
