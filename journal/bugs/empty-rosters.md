# One bad bit in a file of no rosters stopped an operator at every start

**Found by** a tester of the core, on real processes, six starts in six.

**How it showed.** The roster had never changed, and a liar had been convicted. One bit of an operator's `rosters` went bad. Every start then said that it had reached roster 2, and asked for changes that did not exist.

**The cause.** A damaged file of rosters was taken to show that there had been a change. But an operator also writes that file, with no change in it, whenever it stores evidence.

**The fix.** No such file is written any more, and a start removes an old one. The first cure had left it, and a tester showed that it could still be cut short.
If it is damaged before that start, it counts as empty if what is left shows that: it is no longer than an empty one, and has eight bytes of that one's checksum, or its count of no changes. The keep's note of the newest roster still counts, as before.
The second cure had gone by the length alone. So an empty file that was cut short still stopped the operator, and a file with changes that was cut to just 56 bytes passed for an empty one.

**The tests.** `TestDamageToAFileWithNoChangesStopsNoOperator` and `TestAFileThatIsCutShortCountsAsEmptyOnlyIfWhatIsLeftShowsThat`, in members.

**The cost.** Nothing.

**What is left.** A file that is cut to under 31 bytes, or to none, looks the same whether it held changes or not, and d98578b has no keep to ask. To go on could mean trusting retired keys again, so the operator stops on purpose. Its message now says what to do if the roster has never changed.
