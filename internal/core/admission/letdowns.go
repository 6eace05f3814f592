package admission

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/roster"
)

// letdowns records which peers' lanes of one class have failed to get this seat's clients' writes through.
//
// A liar can show a bundle only to the seats that its clients will ask next, and each such write then waits in vain for
// receipts. A new client cannot know that, but the seats see it happen again and again. So a seat "shuns" a lane that
// has lately let its clients down: it does not wait for that lane's bundles. See journal/five-at-once.md.
type letdowns struct {
	// owed is the cost of clients' writes that each lane must get through, before it is waited for again.
	owed [roster.MaxSeats]int
	// wasted is the cost of the writes that this seat has bundled needlessly because it shunned a lane, less what
	// wasteShare allows. A mob can make an honest lane fail, by handing it spoilt envelopes. So while this is above 0,
	// no lane is shunned.
	wasted int
}

// owing returns the seats whose lanes are in debt for failed writes.
func (l *letdowns) owing() (seats roster.Set) {
	for seat, owed := range l.owed {
		if owed > 0 && l.wasted <= 0 {
			seats = seats.With(seat)
		}
	}
	return seats
}

const (
	// amends is how many writes a lane must get through to make up for one that has failed.
	amends = 10
	// mostOwed caps a lane's debt, as a span of time at its full rate, so that an honest seat is soon trusted again
	// after a mishap.
	mostOwed = 5 * time.Second
	// At most one in wasteShare of the writes that a seat bundles may be needless, which makes 1.2 bundles for each
	// write.
	wasteShare = 6
	// benefitOfDoubt is how long after this seat would back a bundle's writes up it waits, before it blames that
	// bundle's lane.
	benefitOfDoubt = 100 * time.Millisecond
)

// shuns reports whether a bundle that has just come is not to be waited for, because its lane is in debt. A priced
// bundle is never shunned, since bundling its claims again would cost this seat its allowance.
//
// A queue that this seat's own bundles meet excuses no lane that is in debt. The seat nearest to the liars carries their clients, so it
// is the first to have a queue, and the one whose clients are lured. See journal/the-busiest-seat.md.
func (ac *Controller) shuns(b *lanes.Bundle) bool {
	l := &ac.letdowns[b.Class()]
	return l.owed[b.Seat] > 0 && l.wasted <= 0 && !b.Priced
}

// isShunned reports whether shuns held for a bundle when it came.
func (ac *Controller) isShunned(b *lanes.Bundle) bool {
	c := ac.cargoes[b]
	return c != nil && c.shunned
}

// expect notes that a client of this seat's waits for a write in a bundle.
func (ac *Controller) expect(at lanes.Item) {
	c := ac.cargoes[at.Bundle]
	if c == nil || c.Seat == ac.world.Self || c.judged {
		return
	}
	if c.expected.Len() == 0 {
		ac.onTrial = append(ac.onTrial, c)
	}
	c.expected.Add(at.Index)
}

// judgeLanes looks at each peer's bundle that has had time for its receipts. It adds the writes that failed there to
// that lane's debt, and takes off those that got through. A lane gets no credit for writes that another lane had
// brought first, since a liar could copy any number of those.
func (ac *Controller) judgeLanes() {
	ac.onTrial = slices.DeleteFunc(ac.onTrial, func(c *cargo) bool {
		class, grace := c.Class(), benefitOfDoubt
		if class == lanes.Updates { // Updates also need endorsements, which liars can keep back although they give receipts.
			grace += ac.world.FetchAfter / 2
		}
		if ac.mayBeQueued(c.Bundle) || ac.awaitsReceiptsFor(c.Bundle, grace) {
			return false
		}
		through := c.Assured.With(c.Due)
		if class == lanes.Updates {
			through = ac.parts.Marks.CertifiedIn(c.Bundle)
		}
		late := c.expected.Without(through)
		failed := late.Len()
		if ac.parts.Lanes.Queue() > ac.world.QueueAim { // Honest bundles then overtake each other, and backups would add to the queue.
			failed = 0
		}
		each := c.Cost() / c.Len()
		l, carried := &ac.letdowns[class], each*c.expected.Without(late).Without(c.copied).Len()
		owed := l.owed[c.Seat] + amends*each*failed - carried
		l.owed[c.Seat], c.judged = min(max(owed, 0), ac.capacity(class, mostOwed)), true
		if c.shunned {
			l.wasted += carried
		}
		return true
	})
}

// allowWaste lets a share of each bundle that this seat sends be needless: see letdowns.wasted.
func (ac *Controller) allowWaste(class lanes.Class, cost int) {
	l := &ac.letdowns[class]
	l.wasted = max(l.wasted-cost/wasteShare, -world.AmountIn(time.Second, class.Rate(ac.rules()))/wasteShare)
}
