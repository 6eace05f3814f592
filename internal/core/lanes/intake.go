package lanes

import (
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
)

// With the receipts of four liars, a bundle needs only five of the nine honest operators. If each operator metered only
// what it gave receipts for, liars who showed each bundle to a different five would get 9/5 of their lane's rate. But
// every bundle that is due reaches every operator, as a copy if need be. So each operator also meters all that comes by
// a lane, and takes no more from that lane's seat while it is far ahead of its rate. See
// journal/bugs/liars-pass-their-lanes.md.

// meter counts a bundle against its lane's intake, when it first comes over the network. It counts no more than the
// seat was charged for sending it, so an honest lane never gets ahead. An operator that catches up gets many bundles at
// once, so the count stops at LaneQueue beyond the point at which the lane overruns.
func (l *Lanes) meter(m *wire.Bundle) {
	sess, class, size := l.session, classOf(m), m.Cost()
	for _, r := range m.Updates { // The seat may not have had to check their signatures.
		size -= wire.UpdateCost(r) - len(r.Bytes())
	}
	if intake := &l.sharedRates[class].lanes[m.Seat].intake; intake.Next(sess.Places+sess.LaneQueue) < sess.Now {
		intake.Spend(sess.Now, world.TimeFor(size, class.Rate(sess.Roster.Rules)))
	}
}

// overruns reports whether a bundle's lane is more than Places ahead of its rate, which no honest seat can be. The
// bundle must then be dropped. If it were queued, admission controllers would wait for it, and liars could keep it in
// the queue for ever.
func (l *Lanes) overruns(m *wire.Bundle) bool {
	return l.session.Now < l.sharedRates[classOf(m)].lanes[m.Seat].intake.Next(l.session.Places)
}
