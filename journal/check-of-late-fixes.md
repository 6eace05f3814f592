# A check of the late fixes of pins, jobs, boots and bills

A tester, a model that had written none of these fixes, ran them as a user on 13 real operators. The registry began on 95d457b7, was killed, upgraded in the same boot, and then amended to revision 3. There was no load, and there were no liars.

## A test that looked flaky

`TestRandomRecordsAndIncludesStopNoSecondary` failed on a loaded machine, while BIND said that its zone was up to date. Neither the load nor the primary was the cause. The test signs `NS x.n1.ark.` with no pin, and [such a server now lapses](bugs/drafted-server-passes-to-a-stranger.md) if its name was claimed in format 2. The test passed with that rule undone, and also with the rule if it expected just those servers to be missing. Its claims are now in format 1, so it demands the same 504 records as before.

## What was tried

| The fix | What was run | The result |
|---|---|---|
| A name server with no pin | 18 names, of which 95d457b7 had saved six. Their servers lay in names that were kept, released, claimed again or included. They were edited, transferred, and drafted with and without `Complete`. Each was read by Go, JavaScript, Python, `ark dns` and `ark zone`, at up to four stages. | All five agreed every time. An old name lost a server only if that server's name had been released, as the changelog says. One bug: [a draft with an extension](bugs/draft-with-an-extension-is-not-pinned.md). |
| The ids of a job | `set`, `add`, `remove`, `revert`, `appoint`, `dismiss`, `pin` and `edit` under one word, with their inputs varied and some repeated. The ids of `claim`, `transfer`, `release` and bulk rows were only read. | One bug: [`--raw`](bugs/job-ignores-raw.md). |
| The name of a boot | Two operators rejoined under 95d457b7. All were killed, and only nine were started again, those two among them. | They were live in 2 s with no vouch, in both runs. The next section has an exception. |
| Bills | Each seat's statement was taken from all 13 operators, after the amendment and two more restarts. | The counts of names won were equal. Some totals differed, since each operator adds [its own use under 95d457b7](../docs/sponsors.md#billing). |

Untagged bundles and the copy of the bills were only read. The executor takes the revision from its epoch's roster, in a replay too, so operators cannot differ on it during an amendment. The copy is no part of the agreed state. 95d457b7 cannot speak to this release, so no two released builds run one epoch side by side.

## An upgrade in the middle of a rejoin

95d457b7 names a boot differently. So after the upgrade, an operator cannot tell its own last request to rejoin from a spare's. That matters only if the request had been granted, and the operator had not yet voted.

Four operators were paused in that moment, and the registry was upgraded. With only nine started, those four among them, three asked for a vouch, and the registry was not live after 25 s. Once the other four had started, all 13 were live in 3 s with no vouch, and an audit passed. A build with the old name of a boot needed only the nine. Each was run once.

It is left so, and the changelog says to wait until no operator is rejoining. To accept the old name too would bring back [the fault between containers](bugs/old-vouch-in-a-spares-life.md).
