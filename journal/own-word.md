# What a client believes without a proof

Two bugs had one shape: a client acted on a reply that was true, or that enough servers gave, although it did not decide the request. The options below were weighed by reading, and only the chosen ones were built.

## A refusal

[Five stolen relays](bugs/relays-refuse-a-saved-write.md) could have a saved write called refused.

| Option | Outcome |
|---|---|
| Operators sign each final refusal | It would serve JavaScript too. But junk would cost an operator a signature, and operators of the last release sign nothing. |
| Hang up on the relays, and fall back on the operators | One bad write from a gateway's caller would move all of that gateway's traffic onto the operators' links. |
| Send the write to the operators, on connections of their own | It fails if their ports are closed to clients, which is allowed. |
| **Check the record first, and ask the operators only if it looks sound** | Chosen. A bad signature or parent costs one lookup, and never reaches an operator. |

## An old certificate

[A released name's certificates](bugs/gateway-guesses-a-released-name.md) let a server test guesses at a sealed claim.

| Option | Outcome |
|---|---|
| Wait for outcomes from five seats | Beside silent liars a loser would wait 15 s for further seats. JavaScript behind one gateway could never count five. |
| Look the claim's name up privately | That a lookup follows at all tells the server that its guess was right. |
| **Look up the name that the certificate shows, whichever it is** | Chosen. The server named it, so it learns nothing, and a loser needs no more lookups than before. |

At first every such certificate was looked up. But a release that the claim can follow decides nothing, whatever the lookup says, so that one is now ignored.

A claim's other seats send their outcomes after the first has ended it. So the Go client remembers for 15 to 30 s which of its claims have been decided, and makes no lookup for those.

A claim with no `since` cannot follow a release by itself. It has to look the name up and sign again, so it shows a released name with or without a liar.
