# Protecting a name

**The problem.** A tester, a model, tried the product as a newspaper would. Two keys of three worked, but had to be set up by hand. A draft that replaced one key showed nine long keys, with no mark on the one that changed. In the page, adding a spare key made both keys necessary, so the spare doubled the risk of loss. Nothing here was timed.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How many keys must sign, by default, in the page? | A majority, but never all. The review says what one loss or theft would cost. | Always one: with three keys that gives up the defence against theft for nothing. |
| Which key edits every day? | The owner's present key, as the sole owner of the manager's name. | A fourth key: it would lie on the same laptop, and be stolen or lost with the first. |
| Do the records move to the manager? | At first they stayed behind two keys. [Now they move](what-is-served.md#protection), since they hid every everyday edit. | The price of moving: a thief of one key can redirect the site and its mail, until that key is replaced. |
| In which order are the writes made? | Claim, appointment, transfer, each from the version that was shown. One key can finish an interrupted run. | The transfer first: every later step would need a spare. |
| May a spare be a public key alone? | No. Each is opened first. `ark transfer` serves keys that must never meet. | A spare that cannot sign leaves two keys of two, which looks protected. |
| Where do labels live? | In the home. | In the draft: a thief would label their own key "office". |

The cost of a manager is a second public name, and that a thief of the everyday key can add hosts until two keys dismiss it. `--no-manager` avoids both.

## What a tester found

A model that had not written the page tried its flows in Chromium and Firefox, with hostile drafts, a mirror that lies about writes, other writers and reloads. All of these are cured.

| Fault | Cause |
|---|---|
| A stranger's records were appointed as the manager's, and the page said *Protected*. | The second name was checked before the review. A stranger who claimed it during the review, and gave it to the owner's key, made the claim lose to a record that the key could change. |
| The page and `ark sign` showed a draft as an edit, and signed it as a claim, good after any release. | A record with no tenure is signed without its place. Both checked the hash link, and neither the tenure. |
| After *Stop waiting*, a draft left no mark on its name. | Only edits and transfers were noted. |
| The signers of a saved draft were told to ask for a new one. | It was compared with the newest version alone. |
| `https://shop.ark/`, given as the site's address, made an alias to the name itself. `10 mx.example.net` was refused. | A newcomer types what they have been shown. |

Of 16 variants of a draft's file, the page read 12 alike, and refused the four that were not JSON.
