# Compression pointers took gigabytes on every DNS port

**Found by** a tester of the clients.

**How it showed.** One address with no secret took `ark updates` from 22 MiB to over 4,000 in 5 to 15 s. At 2,000 datagrams a second `ark dns` answered none of 5 honest queries.
An owner's name server took `ark dns --upstream` over 4,000 MiB, and `ark zone serve` reached 738 MiB. The same bytes under an unknown type did little harm.

**The cause.** Each port had the library unpack a whole message before anything else was looked at. A HIP record ends in a list of names, in which the library follows compression pointers,
and two bytes become a string of 1 kB. Other records do the same with up to three names each. A TXT record of empty strings grows sixteenfold with no pointer at all,
which was still enough for 4,000 MiB in the resolver once pointers alone were bounded.

**The fix.** The package `pointers` walks the raw message first, and all four ports use it. The names and lists in a message may take 37 times its size ([at first 32](honest-replies-altered.md)), and 256 KiB at most in a request. That is the least multiple that
admits honest records with two of the longest names. A HIP record may have no pointer, as RFC 8005 says. Of a message that is refused only the header is read.
The records themselves can still take about ten times their size, so the resolver unpacks only as many replies at once as it has processors. No test shows that last part: without it three floods of 5,400 empty records
peaked at 1,419, 1,253 and 415 MiB, and with it at 341, 345 and 323.

**The tests.** `TestABombOfPointersIsNotUnpacked` fails without the fix in each of `dns`, `updates`, `primary` and `resolve`. The tests of `pointers` ask the library itself which types have names and lists, so an upgrade that adds one fails them.
`FuzzCheck` holds the walker against the library.

| The tester's case, run again on a busy machine | Peak memory | Honest queries answered |
|---|---|---|
| `ark updates`, 120 connections (two runs) | 26 and 25 MiB | all |
| `ark dns`, 2,000 datagrams a second (two runs) | 212 MiB | all |
| an owner's server (two runs) | 273 MiB | not measured |
| `ark zone serve` | 24 MiB | all |

The worst that we then found for the resolver, with a reply just within the bounds, was 578 MiB. A tester later reached gigabytes, so replies now have [one budget for each query](replies-add-up.md).

**The cost.** Each message is read once more. A request is refused if it has over 16 KiB of HTTPS, SVCB, NSEC or like data, or about a thousand of the longest names. A request that is cut short gets REFUSED from `ark zone serve`, where it got FORMERR.

**Left as it is.** A secondary's reply to a NOTIFY is unpacked unchecked, since it has 512 bytes and they are read one at a time. A HIP record in a name's data can have pointers if it is written as bytes.
It is then left out, after 9 ms of parsing, which is 14 times what 100 ordinary records take and is charged as any data is.
