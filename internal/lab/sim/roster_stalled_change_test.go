package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A newcomer seals for the roster of any recent checkpoint, and four liars with the outgoing key could open that. Here the outgoing
// operator is down, so the epoch cannot end unless a liar says that it is done. None does, but they go on signing checkpoints.
func TestAttackByKeepingAReplacedRostersCheckpointsRecent(t *testing.T) {
	keepReplacedRosterRecent(t, usual(13, followers))
}

// Below revision 4 it is each operator, and not the executor, that holds the time back.
func TestAttackByKeepingAReplacedRostersCheckpointsRecentUnderOlderRules(t *testing.T) {
	s := usual(13, followers)
	s.rules.Revision = roster.Revision3
	keepReplacedRosterRecent(t, s)
}

func keepReplacedRosterRecent(t *testing.T, s setting) {
	play(t, s, func(w *world) {
		w.claimed("a.ark")
		w.at(1).switchOff()
		w.drop(func(from, _ *machine, message wire.Message) bool {
			m, ok := message.(*wire.Reports)
			return ok && from.lies && slices.ContainsFunc(m.Reports, func(r *wire.Report) bool { return r.Done })
		})
		w.changeRoster(1, true)
		witness := w.at(0)
		w.until(func() bool { return witness.verifier.Roster().Version() == 2 })
		replaced, before := founded.Add(w.now), witness.ledger.Checkpoint().Number
		for range 30 {
			w.pass(time.Second)
			k := witness.ledger.Checkpoint()
			w.assume(k.Certificate.Members[0].Header.Roster == 1)
			if late := time.UnixMilli(int64(k.Time)).Sub(replaced); late > time.Second {
				w.violate("a checkpoint shows the first roster to be current %v after it was replaced", late)
			}
		}
		w.assume(witness.ledger.Checkpoint().Number > before+3)
	})
}
