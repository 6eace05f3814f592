package admission

import (
	"iter"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/notifier"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A ticket is a client that waits for an outcome.
type ticket struct {
	client  Client
	place   holding
	expires time.Duration
	began   time.Duration // when the write came, if the ticket has one
	class   lanes.Class   // of that write
	cost    int           // of that write
	Manner
	spot

	digest record.Digest // of its write, or zero if it only watches
	item   *item
	peek   *wire.Peek // if it wants the ledger's record, whatever the version

	request *notifier.Request // set while the notifier works on it: for a claim, once the envelope is opened

	number int // its place in Controller.tickets
	inItem int // where it is among the tickets of its item
	closed bool
	isCopy bool // another ticket was waiting for the same write, or that was settled already

	// These are for a ticket that stands for a debt, and so has no item.
	wasBundled bool // this seat has bundled its write
	isRemade   bool // its answer is being made again
}

// isBundled reports whether this seat has bundled the ticket's write.
func (t *ticket) isBundled() bool { return t.wasBundled || t.item != nil && t.item.bundled }

// without removes a ticket from a list in constant time. Each ticket records its own index in the list, in the field
// that place returns. Anyone can put tens of thousands of tickets on one item, so a search for each would stop the core
// for seconds.
func without(list []*ticket, t *ticket, place func(*ticket) *int) []*ticket {
	last := len(list) - 1
	*place(list[last]) = *place(t)
	list[*place(t)] = list[last]
	return slices.Delete(list, last, last+1)
}

func (ac *Controller) open(t *ticket) *ticket {
	t.expires = ac.world.Now + ac.world.RequestLife
	ac.tickets.add(t)
	return t
}

func (ac *Controller) close(t *ticket) {
	t.closed = true
	ac.tickets.remove(t)
	t.place.end()
	if t.isRemade {
		ac.owed.remade--
	}
	if t.request != nil {
		ac.notifier.Withdraw(t.request)
	}
	if it := t.item; it != nil {
		ac.wake(it)
		it.tickets = without(it.tickets, t, func(t *ticket) *int { return &t.inItem })
		ac.leaveQueue(t)
		// The item lasts as long as its bundle, which is seconds longer. Up to five seats would each keep the envelope and its hashes for nothing.
		if it.settled && len(it.tickets) == 0 {
			it.envelope = nil
			ac.repack(it)
		}
		ac.discard(it)
	}
}

// turnAway closes a ticket. If its client has sent a write, and does not merely watch, it is told the reason.
func (ac *Controller) turnAway(t *ticket, reason wire.Reason) {
	if !t.digest.IsZero() {
		ac.refuse(t.client, t.digest, reason)
	}
	ac.close(t)
}

// age refuses the clients that have waited for RequestLife. Tickets expire in the order in which they came, so it stops
// at the first that has not.
func (ac *Controller) age() {
	if ac.world.Now < ac.nextAge { // Heartbeats wake the node often enough.
		return
	}
	ac.nextAge = ac.world.Now + ac.world.HeartbeatEvery
	for t := range ac.tickets.all() {
		if !ac.hasEntries && ac.world.Now < t.expires {
			return
		}
		if t.item != nil && t.item.entered && !t.item.settled {
			ac.park(t)
		}
		switch {
		case ac.world.Now < t.expires:
		case t.digest.IsZero():
			ac.close(t)
		default:
			ac.turnAway(t, ac.overload(world.Expired, 1))
		}
	}
}

// Waiting counts the clients' writes and watches that have no outcome yet.
func (ac *Controller) Waiting() int { return ac.tickets.open }

// A roll has the open tickets, oldest first. A ticket that is closed leaves a gap, so that no other has to be read or
// moved.
type roll struct {
	list  []*ticket
	first int // the number of the ticket that is, or was, at the head of the list
	open  int
}

func (r *roll) add(t *ticket) {
	gaps := 0
	for gaps < len(r.list) && r.list[gaps] == nil {
		gaps++
	}
	if r.list, r.first = r.list[gaps:], r.first+gaps; len(r.list) > fewGaps+16*r.open {
		r.list = slices.DeleteFunc(r.list, func(t *ticket) bool { return t == nil })
		for i, t := range r.list {
			t.number = r.first + i
		}
	}
	t.number, r.list, r.open = r.first+len(r.list), append(r.list, t), r.open+1
}

// fewGaps is how many gaps a roll may have before it is compacted. Without compaction, one ticket that waits for a draw
// would keep the gaps of all later ones in memory.
const fewGaps = 1 << 16

func (r *roll) remove(t *ticket) { r.list[t.number-r.first], r.open = nil, r.open-1 }

// all yields the open tickets. Any may be removed meanwhile, but none added.
func (r *roll) all() iter.Seq[*ticket] {
	return func(yield func(*ticket) bool) {
		for _, t := range r.list {
			if t != nil && !yield(t) {
				return
			}
		}
	}
}
