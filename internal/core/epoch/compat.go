package epoch

import "github.com/ark-registry/ark/roster"

// An operator that is upgraded folds its last stored blocks again, and must come to the same end of the epoch as before. Under protocol 3
// the fold ignored the request of a seat that had rejoined too often. That rule holds until the log's first report with a clock.

// untimedWait reports whether a seat's request is ignored. It may rejoin three times in quick succession.
func (e *Epoch) untimedWait(seat int, now Moment, current *roster.Roster) bool {
	return !now.Timed && e.untimedTurn(seat, now, current) > now.Checkpoints+2*uint64(current.Rules.RejoinCheckpoints)
}

// untimedTurn returns the checkpoint at which the rules' pace lets a seat rejoin again, or 0 if that has come.
func (e *Epoch) untimedTurn(seat int, now Moment, current *roster.Roster) uint64 {
	last := e.Rejoins[seat].Granted
	if next := last + uint64(current.Rules.RejoinCheckpoints); last != 0 && next > now.Checkpoints {
		return next
	}
	return 0
}
