package send

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/async"
)

// A write that overloaded seats have refused backs off. Meanwhile each place that a seat frees would go to this
// Client's newest write, so under lasting load the oldest would starve. To prevent that, the writes whose callers are
// waiting form a line, and a write that is due to be sent gives its turn to the first in line. The Client sends no more
// than it would without the line. See journal/bugs/oldest-write-starves.md.

// A line holds the patient writes of one kind that full seats have refused, oldest first. A write that has since found
// room is dropped when it reaches the head.
type line []*write

func (l *line) join(w *write) {
	at, found := slices.BinarySearchFunc(*l, w, func(a, b *write) int { return cmp.Compare(a.serial, b.serial) })
	if !found && w.seeksRoom() {
		*l = slices.Insert(*l, at, w)
	}
}

func (l *line) first() *write {
	for len(*l) > 0 && !(*l)[0].seeksRoom() {
		(*l)[0], *l = nil, (*l)[1:]
	}
	if len(*l) == 0 {
		return nil
	}
	return (*l)[0]
}

func (w *write) seeksRoom() bool { return w.patient && !w.ended && w.holders == 0 && w.loss == nil }

// yieldTurn is called when a write is due to be sent. If an older write waits in the line, it sends that one instead,
// and reports true.
func (ws *writes) yieldTurn(w *write, now time.Time, then *async.Callbacks) bool {
	waiting := &ws.seatsFor(w).line
	older := waiting.first()
	if older == nil || older.serial >= w.serial || !w.seeksRoom() || ws.outdated(older) {
		return false
	}
	turn := older.nextAt
	if ws.askAnother(older, now, then); older.ended || older.holders == 0 {
		return false
	}
	ws.reschedule(older)
	w.nextAt, w.stuckSince = turn, time.Time{}
	waiting.join(w)
	return true
}
