package admission

import (
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Liars can certify an update with only five honest operators. The other four then lack that version, so they cannot
// check the name's next one, and a repair has to wait for the log, which may be stalled. So if a client's update has
// had no outcome from this seat's own bundle, the seat bundles the version before it too. That costs the lane at most a
// fixed multiple of what the client has brought. See journal/bugs/next-version-in-a-standstill.md.

// chainTries is how often a client's update is bundled again for that reason. It takes two bundles: the first gets the
// version before certified at all honest operators, and only in the second can they mark the update first.
const chainTries = 2

// mayLackItsPrev reports whether some peers may lack the record that a client's update follows, and the seat may still
// bundle that record.
func (ac *Controller) mayLackItsPrev(it *item) bool {
	r := it.update
	return r != nil && len(it.tickets) > 0 && it.chained < chainTries && ac.parts.Marks.Endorsed(r.Prev) &&
		!ac.decided(record.Slot{Name: r.Slot().Name, Version: r.Version - 1})
}

// hastenPrev helps peers that may lack the version before a client's update, and counts one of chainTries. It sends
// them that version's certificate. The first time, it also has that version bundled at once, without waiting for the
// log.
func (ac *Controller) hastenPrev(it *item) {
	it.chained++
	ac.showPrev(it.update)
	if prev := ac.find(it.update.Prev); it.chained == 1 && prev != nil && prev.repair {
		ac.wake(prev)
		prev.via, prev.carriers = lanes.Item{}, nil
	}
}

// showPrev sends all peers the certificate of the version before an update. A peer that has missed several versions, as
// after a pause, could not check that version if it came in a bundle. Each certificate costs a peer nine signatures, so
// they are sent no more often than bundles.
func (ac *Controller) showPrev(r *record.Record) {
	sess := ac.parts.Session
	c := ac.parts.Marks.Certificate(record.Slot{Name: r.Slot().Name, Version: r.Version - 1})
	if c != nil && sess.Now >= ac.showing.Next(sess.Patience) {
		ac.showing.Spend(sess.Now, sess.BundleEvery)
		sess.Send(sess.Live, &wire.Outcome{Slot: c.Record.Slot(), Certified: c})
	}
}
