package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// A clean-up script, or a repair of the file system, takes the oldest files of an operator's log. The newest is intact, so no
// peer has seen a later header, and only the log itself can show the loss. An operator that overlooked it would vote for a rival
// of the record that it has already voted for.
func TestAttackByDeletingTheOldestFilesOfALog(t *testing.T) {
	attack(t, func(w *world, v, _, _ *operator) {
		w.adversary.mood = scripted
		claim, rival := w.sign("a.ark", nil), w.sign("a.ark", nil)
		v.block(w.size.All())
		w.submit(claim, v.alone(), 0)
		v.voted(w.referee.slot(claim.Slot()), 0)
		w.submit(w.sign("b.ark", nil), v.alone(), 0) // so that the vote is not in the newest file
		w.pass(100 * ms)

		v.crash(50 * ms)
		segments := slices.DeleteFunc(must(v.disk.List()), func(name string) bool { return !strings.HasPrefix(name, "wal-0") })
		if len(segments) < 2 {
			w.violate("the script has failed: the log is in %d files", len(segments))
		}
		for _, name := range segments[:len(segments)-1] {
			v.disk.Remove(name)
		}
		v.lost = true
		v.block(0)
		w.adversary.mood = helpful
		w.await(w.notLive)
		if v.node.Status().Incarnation == 0 {
			w.violate("%v takes part again, and has not recovered", v)
		}
		w.submit(rival, v.alone(), 0)
		w.pass(time.Second)
	})
}
