# `ark watch` was silent across a rescue

**Found by** the review of d98578b, in its part on reading, as a lead.

**How it showed.** A rescue gave up a claim, and a stranger claimed the name. A watch that began afterwards said nothing. One that was running reported the stranger's next version as "data set", with no word of the new owner.

**The cause.** The home remembers only the number of the version that was seen, and forgets that at a rescue. A running watch compared records only if the number had not grown.

**The fix.** A watch begins from the last version seen, be it before a rescue. It then says that this may have been given up, and reports the name from its first version. A running watch checks that its last record is still in the history.

**The tests.** `TestWatchIsNotSilentAboutARescueThatItHasMissed` and `TestWatchReportsARescueAfterWhichTheNameHasMovedOn`.

**The cost.** After a rescue, a watch reports each name's whole history when it starts, also one that was kept, until the name has been looked up or written to from that home.

**An independent attack.** By reading, it tried a watch that learns of the rescue from its first lookup, and a history that cannot be read. The first is reported. In the second the watch says that the name is unreadable, and shows the new owner.

**A later attack** found that retired keys could silence the watch in the same way, with no rescue: [forgery-counts-as-seen](forgery-counts-as-seen.md).
