package admission

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/roster"
)

// lags holds how long each lane's bundles of one class take to have nine receipts, from when they come to this seat.
//
// While the shared rate is used up, a busy lane's bundles wait for longer than an idle one's. If a seat went only by its own, it would take honest peers
// for liars just then, and bundle their claims again. See journal/a-backlog-waits.md.
type lags struct {
	timed [roster.MaxSeats]*lanes.Bundle // the bundle of each lane that is being timed, or nil
	took  [roster.MaxSeats]time.Duration // how long each lane's last timed bundle took
	at    [roster.MaxSeats]time.Duration // when that timing ended
	// usual is the fifth longest of the lanes' times. Four liars cannot make it longer than an honest lane's.
	usual time.Duration
}

func (l *lags) arrived(b *lanes.Bundle) {
	if l.timed[b.Seat] == nil && b.Prompt {
		l.timed[b.Seat] = b
	}
}

// timeLanes brings the lags up to date.
func (ac *Controller) timeLanes(l *lags) {
	w := ac.world
	var lately [roster.MaxSeats]time.Duration
	for seat, b := range l.timed {
		if w.Now < l.at[seat]+w.Patience {
			lately[seat] = l.took[seat]
		}
		if b == nil {
			continue
		}
		age := w.Now - b.ArrivedAt
		if lately[seat] = max(lately[seat], age); b.Carried(w.Size) || age > w.LaneQueue {
			l.timed[seat], l.took[seat], l.at[seat] = nil, age, w.Now
		}
	}
	slices.Sort(lately[:])
	l.usual = lately[len(lately)-w.Size.OneHonest()]
}

// lateness returns how much longer than usual the seat waits for a peer's bundle, because the registry is busy. It
// allows a third more than lanes now need for nine receipts, and at least the queueing delay of this seat's own
// bundles.
func (ac *Controller) lateness(class lanes.Class) time.Duration {
	w := ac.world
	return min(max(ac.lags[class].usual*4/3-w.FetchAfter, ac.parts.Lanes.Queue()), w.BackupAfter)
}

func (ac *Controller) backupAfter(class lanes.Class) time.Duration {
	return ac.world.BackupAfter + ac.lateness(class)
}
