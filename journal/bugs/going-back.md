# Going back to d98578b could stop the registry, then or at the next upgrade

**How it showed.** A tester of the operator's tools followed the runbook back to d98578b, on 13 real processes under load. No saved write was lost.

- Once the roster had changed, the old operators all started, called each other liars, and served nothing. The runbook promised that they would refuse the files.
- Before any change they ran well. But if one then began its log afresh, after a lost disk or in a rescue, the next upgrade took its sound directory for a restored one. With five such directories the registry never came back.

**The cause.** This build stores [scoped signatures](framed-on-a-forged-chain.md) and relies on [a keep](five-old-disks.md). The old one knows of neither, and no file's format told it so.

**The fix.** An operator writes the file `evidence` at each start, before it signs anything, in a new version. The old build refuses that, leaves the directory alone and exits with 2, or with 8 if it first trips over the changes of roster. [Two ways round this](upgrade-called-off.md) were found later. The layout is the same, and the earlier version is still read.

**The tests.** `TestADirectoryThatHasRunUnderThisBuildIsRefusedByAnEarlierOne` and `TestTheEvidenceOfAnEarlierBuildIsLoadedOrElseSetAside`. In the tester's script, all 13 old operators now exit with 2, and the registry goes on under this build with nothing lost.

**The first cure was wrong.** It used the file `rosters`. But a damaged one of those is taken to show that there has been a change, so one bad byte would have kept an operator of the first roster from starting. Its author and a tester of that cure each found this.
`TestAnOperatorOfTheFirstRosterStartsThoughItsSmallFilesAreDamaged` shows that.

**The cost.** A change of format, and one more small file that is synced at each start. An upgrade from d98578b can no longer be undone, where that used to work until the first change of roster.
To allow it, the keep would have had to believe a directory without its stamp, and a backup from before the upgrade is just that.
