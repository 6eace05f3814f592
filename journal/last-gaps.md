# Failures that had no explanation, and the bills after a rescue

A tester, a model that had written none of this code, took up what the last checks of protocol 5 had left open. No loss and no wrong answer was found. The runs had six shared cores, on a machine with a load average of 40 to 250.

## A plan that refused a newer checkpoint

`TestARunningGatewayLosesNothingWhenAllTheSignersAreGone` had failed once. The certificate that the gateway handed in was a path in a checkpoint, which is what a writer gets if it hears of its outcome late. Only the wiped operators had that checkpoint.
The plan refused, as it should, since a mirror might have had that ledger, with other writes. The test's harness did not take the runbook's next step, `--despite-newer-checkpoint`.

The test now gives that flag only if a certificate does show a newer checkpoint, and demands the same writes as before. `TestWritesThatOnlyALostCheckpointProvesAreKept` forces that case, and both writes are kept.

## Late calls

See [late-calls](bugs/late-calls.md#it-came-back-for-claims), and for the plan `upgrade` [draft-before-the-amendment](bugs/draft-before-the-amendment.md).

## The bills

The plan `bills` rations claims from the genesis on, so each claim in the ledger must be on exactly one bill. A sponsor sends ten claims a second, each by two clients at once, and the public races it for a third of them.
Two of the four liars are silent and copy its envelopes. All processes are killed four times, and five disks are lost twice, the second time during draws. At the end a new client reads the ledger, and each honest operator gives each seat's statement.

## The runs

| Plan | Seed | Result |
|---|--:|---|
| `backups` | 8831 | Passed |
| `bills` | 6301 | Passed. The bills and the ledger both had 1,694 claims, and 1,142 of the sponsor's |
| `rescues` | 8831 | **P38** in both runs before the fix: 2 and 11 of some 13,000 calls |
| `rescues` | 8831 | **P38** after it too, by 82 of 17,221 calls, on busier cores |
| `rosters` | 8831 | **P38** alone, by 78 of 38,544 calls. Empty calls were as late. Its earlier run had only been cut off by a time limit |
| `upgrade`, from 95d457b7 | 561196 | Passed, through the amendment too |
| `liars` | 195256 | **P44** alone: after `chaos`, six operators took over 60 s to return. Starved honest leaders were deposed every 5 to 8 s, and 95 s had nine checkpoints |
| `liars` | 195256 | Passed at 4415d87b, where slow votes no longer depose a leader. The slowest return still took 51 of the 60 s. The load differed too, so the cause of that breach is not proven |
