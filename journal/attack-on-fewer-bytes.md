# An attack on the rules that save bytes

Own shares, endorsing by bundle, bundles that outlast an epoch and the horizon each replace something that an operator could check with something that it must infer.
A model that had not written them read them, from 0645641f to 730d80d3, and played four liars and cheating claimants. It found no way to two certificates, a stale answer, differing folds, an early claim or a crash. It found four ways to stop or delay claims.

## What gave

| Attack | Harm | |
|---|---|---|
| An envelope of protocol 3 for an absurd roster, due at the upgrade | The fold stops for good | [fixed](bugs/old-envelope-refused.md) |
| One false column at the end of a draw | Every peer must prove every share | [fixed](bugs/false-column-in-a-draw.md) |
| A false share, and later another operator stops | The fold stands still beside a quorum | [fixed](bugs/mended-peer-disbelieved.md) |
| A spoilt copy, and then a restart | One seat sits on the true claim | [fixed](bugs/own-spoilt-bundle.md) |

Misdealt envelopes can still delay the end of a draw, by about 4 s for all that four seats may enter. That figure is arithmetic, and was not measured.

## What held when it was run

| Attack | Test |
|---|---|
| One bundle whole at two operators, as slips at three and bare at four, with a misdealt envelope, false shares and false paths | `TestAttackWithEveryFormOfOneEnvelope` |
| A spoilt hand under the key of a good one: during the check, and after a restart | `TestAttackByDealingASecondHand` |
| The storm's smuggled bundles in mixed forms. The referee also judges the shares in Paths | `TestSeeds`, 2,000 seeds |
| Disks that db7e27c wrote, with twelve decided races, six undecided ones, and a checkpoint that was signed and not certified. The same 13 records win, and nobody is convicted | `TestLogsOfProtocol3FoldToTheSameWinners`, after the first fix |
| Every order of hands, restarts, ends of epochs and false shares, at four and at seven operators | [spec/shares](../spec/shares) |

The disks were made by the test's own `quartet`, built in a checkout of db7e27c. It dropped the batches with a checkpoint's signature, and at the end all reports.

## What held on reading only

| Idea | Why it fails |
|---|---|
| Have an honest peer caught as a liar | It sends only a share that it has checked against the root, or zeros |
| Move wrapped shares between the old form and the new | The two hash inputs of different lengths into the pad |
| Get a share early by WantPaths | Paths come only from columns that have been sent |
| Make a bundle due twice through laggards who inherit it | Five honest operators have folded the epoch's end, so at most eight give receipts |
| Carry a mark into the next epoch | Inherited updates are marked afresh, and stored before their receipt |
| Land a checkpoint between the turns of a block | `certified` plus the filings stays the same, so the horizon does. Lists are cut at the same places whatever the turns |
| Make an operator leap with `Keeps` | It takes five peers and a later certified checkpoint, and costs only time |
| Pass off a spare's grant by `GrantedTo` | The nonce is signed by the seat for one epoch |
| Two bundles with one tag, at 2³² hashes | The tag has the seat and the count, and an endorsement counts only if its roots match. The fold certifies the liar's updates instead |
| Hide entries under a batch's roots | They are the liar's own words, and honest operators count none of them |
| Use up an honest seat's `mostOffers` by restarts | Only an endorsement with new items counts, and only its signer's link delivers it |
| Fetch a leaf across a checkpoint | Until the checkpoint lands its winners are in `newest`. Then the leaf is refreshed, or not kept |
| A low horizon after a restart, a leap or a new epoch | The operator tells none until it has drawn its stored winners again, and its statement's checkpoint is at least the one that it began from |
| Leaves from a forged checkpoint with a high number | The reader compares only numbers, but the checkpoint must verify with no retired key, under the roster of the horizon |
| A false packed answer, or a poisoned memory of the tree | The unpacked answer is verified in full, and the memory is for one server and one root |

No script plays the horizon across a rescue.

## The lab's liars

The gang sent whole envelopes, whose holders needed no paths and passed shares on. It deals slips now, and `starve` takes turns at false shares.
The gang's own test then failed, because a reformed seat had no share of the bundles that it had made up, and a second seat had stopped. The seat now keeps those shares. The test is unchanged but for two more deeds that it demands.
What these moves cost the honest was not measured.
