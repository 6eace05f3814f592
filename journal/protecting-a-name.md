# Protecting a name

**The problem.** A tester, a model, tried the product as a newspaper would. Two keys of three worked, but had to be set up by hand. A draft that replaced one key showed nine long keys, with no mark on the one that changed. In the page, adding a spare key made both keys necessary, so the spare doubled the risk of loss. Nothing here was timed.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How many keys must sign, by default, in the page? | A majority, but never all. The review says what one loss or theft would cost. | Always one: with three keys that gives up the defence against theft for nothing. |
| Which key edits every day? | The owner's present key, as the sole owner of the manager's name. | A fourth key: it would lie on the same laptop, and be stolen or lost with the first. |
| Do the records move to the manager? | No. They stay behind two keys, and the owner moves those that change often. | Moving all: a thief of one key could then redirect the site and its mail. |
| In which order are the writes made? | Claim, appointment, transfer, each from the version that was shown. One key can finish an interrupted run. | The transfer first: every later step would need a spare. |
| May a spare be a public key alone? | No. Each is opened first. `ark transfer` serves keys that must never meet. | A spare that cannot sign leaves two keys of two, which looks protected. |
| Where do labels live? | In the home. | In the draft: a thief would label their own key "office". |

The cost of a manager is a second public name, and that a thief of the everyday key can add hosts until two keys dismiss it. `--no-manager` avoids both.
