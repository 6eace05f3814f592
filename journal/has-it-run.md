# Whether a request has run: yes, no, or cannot tell

**The problem.** [A request is saved exactly if the history has its id](request-ids.md), but the search for that id had only two answers. Whatever it did not recognise counted as never having run. Testers, who were models, made one request write twice in four ways: with [the owner's other key](bugs/job-repeated-with-another-key.md), [across the upgrade](bugs/old-job-repeated-after-upgrade.md), after [a run with nothing to do](bugs/idle-job-undoes-a-later-change.md), and [in the libraries](bugs/js-request-written-twice.md), which did not search. Where the search did admit doubt, at [256 versions](bugs/job-stops-at-257-versions.md), it refused every new job.

**The decision.** Package `rerun` walks the whole history, and gives one of three answers. Only "no" writes. Commands, rows, the gateways and Go's `SignAndSave` all use it, and js/owner/rerun.js has the same rule.

| Question | Choice | What else was considered |
|---|---|---|
| Whose record counts? | One with the id, whose authorising owner has a key of the caller's. | The caller's own signature misses a co-owner. Any record with the id would let a seller guess the buyer's word, and have the buyer told "saved". |
| The id is there under other keys | Cannot tell, with exit code 3. | A change of key and a sale look alike in a history. Exit code 7 would have scripts add the `--from` of its message by themselves, and so write twice. |
| A run has nothing to do | It saves a version with its id. | A note in the home does not reach another machine. It is enough for a bulk job with a drawn word, so an edited export still writes only the rows that changed. |
| It has nothing to do, and can no longer sign | It is refused. | Exit code 0 or 11 would let the retry hand over a name that has come back. Distrusting every earlier transfer would refuse each new word that means it. |
| A version in format 1 is as a row asks | Cannot tell. A script that goes back to data from before the amendment needs a `from` column. | The home that wrote that version was exempt at first. But [a run elsewhere may have been idle there](bugs/idle-row-undoes-a-change-in-format-1.md). |
| How far back? | To the first version, or to format 1. | A note of how far a home has searched does not help a new word, unless it lists every id. The times below did not call for that. |
| A job sets A, B and A | The third is `superseded`, with exit code 11. | 95d457b7 wrote it, and so repeated both files of a retried script. Exit code 11 for every row whose name has moved on would fail a true retry after a colleague's edit. |
| Which ids do the libraries search for? | Those that the caller has chosen. | To search for a random one would make every `Set` read a history. |

**What it costs.** These are ranges of three runs, taken in turn, against `ark dev` on cores that other work shared.

| | Before | After |
|---|--:|--:|
| `ark add --job`, at 250 versions | 0.31 to 0.52 s | 0.14 to 0.18 s |
| the same at 2,000 versions | refused | 0.42 to 0.82 s |
| the same from a new home | refused | 0.79 to 1.3 s |
| `bulk claim --job`, 3,000 rows | 2.4 to 2.5 s | 2.4 to 2.8 s |
| `bulk set --job` | 2.7 to 3.4 s | 2.6 to 3.4 s |
| the same job again, with all rows done | 0.19 to 0.39 s | 0.37 to 0.54 s |
| a new job whose rows have nothing to do | 1.5 to 2.0 s | 2.9 to 3.4 s |

**The check.** `TestEachRequestHappensOnceWhateverIsRetriedWhereAndWithWhichKey` plays seven seeds of 120 commands and rows, from three homes with four keys, against a model in which each request happens once.

**What went wrong on the way.** A run that could not tell, and found the name as it asked, went on to leave its trace, so one id was in two versions. The seeded test found that, and with more seeds that keys with no say over the name were told exit code 5 in the same position. A job whose other row was still pending called its old row saved, which the restored test of the corrected row found. And the trace of a transfer to the present owner was first signed as a transfer, which would have dropped the memo.

**What cannot be known.** Every run of a job signs the very same claim. So a home without its certificate cannot tell whether it has saved that claim or an earlier run has. It is told the version, and that the name has changed since.
