package admission

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// roomShortage says under which metric a refusal for a full queue is counted.
//
// Such refusals are a last resort. One costs the loop as much as a place in the queue does, and brings the same write
// back, so a controller that refused a backlog would have most to do just when it should be draining it. See
// journal/a-backlog-waits.md.

var roomShortage = [lanes.Classes]world.Shortage{world.ClaimRoom, world.UpdateRoom}

// A Waiter is a Client that has said how its writes are to wait. Any other counts as one with the zero Manner.
type Waiter struct {
	Client
	Manner
}

// A Manner is how a client wants a write to wait. It bears only on that client's own writes, so it needs no proof.
type Manner struct {
	Holders roster.Set // the other seats that were handed the write first
	Patient bool       // it would rather wait for Backlog than be refused
	Overdue bool       // it was first sent long ago
}

func mannerOf(c Client) (Client, Manner) {
	if w, is := c.(Waiter); is {
		return w.Client, w.Manner
	}
	return c, Manner{}
}

// queueOf returns where a source's writes wait. Sponsors' claims have a queue of their own, since a mob with enough addresses
// would outweigh any share.
func (ac *Controller) queueOf(source Source, class lanes.Class) *fairQueue {
	if sponsored(source, class) {
		return &ac.sponsorsQueue
	}
	return &ac.queues[class]
}

// hasRoom reports whether a source's queue would keep another write, if need be by pushing out that of a source which
// asks for more.
func (ac *Controller) hasRoom(source Source, class lanes.Class, cost int, patient bool) bool {
	// An operator that trails needs its cores for the log, and any other seat would carry the claim sooner.
	if class == lanes.Claims && (ac.parts.Executor.Trails() || !patient && ac.parts.Lanes.Swamped()) {
		return false
	}
	q := ac.queueOf(source, class)
	return q.isEmpty() || q.cost+cost <= ac.roomFor(class, patient) || q.endOf(source)+int64(cost) < q.longest[0].end()
}

// refuseRoom refuses a write for which the queue has no room. If its source has a long line of claims, the refusal also
// bars that source for a while, so that a mob's surplus is turned away before it reaches the operator. The bar lasts
// half as long as the source's first claim has waited, so its line does not run dry and it loses no turn.
func (ac *Controller) refuseRoom(c Client, digest record.Digest, class lanes.Class) {
	m := ac.refusal(c, digest, ac.overload(roomShortage[class], 1))
	if l := ac.queueOf(c.Source(), class).lines[c.Source()]; class == lanes.Claims && l.isLong() && len(l.tickets) > 1 {
		m.BarMS = int(min((ac.world.Now-l.tickets[0].began)/2, wire.LongestBar).Milliseconds())
	}
	c.Send(m)
}

func (ac *Controller) pushOut(t *ticket) {
	ac.refuseRoom(t.client, t.digest, t.class)
	ac.close(t)
}

// enqueue has an item wait for this seat's lane, with each of its tickets in the line of that ticket's source. If all
// waited in the line of the first source, a source with a long line could hold up any write that it has seen, by
// submitting it first.
func (ac *Controller) enqueue(it *item) {
	if it.queued = true; len(it.tickets) == 1 {
		ac.join(it.tickets[0])
		return
	}
	for _, t := range slices.Clone(it.tickets) {
		ac.join(t)
	}
}

// leeway is the least that a hedge is held. It covers the first seat's wait for its next bundle.
const leeway = 30 * time.Millisecond

// join puts a ticket into its source's line. If other seats were handed the write first, the ticket is held for a while
// before that.
//
// A client pauses between two seats so that the first one's bundle can reach the second. That pause is too short once
// bundles queue on the way: both seats would then bundle the write, and lengthen the queue. So ripen holds a hedge for
// as long as this seat's own bundles are delayed, or for 1.5 times their last delay, since the write may have waited at
// the first seat too. It is held only once, however many seats came before, or four silent liars would cost their
// clients four holds.
func (ac *Controller) join(t *ticket) {
	t.rank = min((t.Holders &^ ac.letdowns[t.class].owing()).Without(ac.world.Self).Len(), ac.world.Size.Liars())
	if t.rank == 0 || t.item.promised {
		ac.lineUp(t)
		return
	}
	t.held, ac.held[t.class] = true, append(ac.held[t.class], t)
}

// ripen releases the hedges that have been held for long enough. By then most have come in a peer's bundle, and the
// rest join the queue.
func (ac *Controller) ripen(class lanes.Class) {
	w := ac.world
	hold := leeway + max(min(ac.parts.Lanes.Queue()*3/2, w.BackupAfter), min(ac.overdue[class], w.Backlog/2))
	for held := &ac.held[class]; len(*held) > 0; (*held)[0], *held = nil, (*held)[1:] {
		switch t := (*held)[0]; {
		case !t.held:
		case !w.Reached((t.began + hold).Round(w.BundleEvery / 2)): // Without the rounding, each hold would wake the node.
			return
		case ac.needsNoBundle(t.item):
			ac.withdraw(t.item)
			ac.pursue(t.item)
		default:
			t.held = false
			ac.lineUp(t)
		}
	}
}

func (ac *Controller) needsNoBundle(it *item) bool { return !it.wanted() || ac.leansOnABundle(it) }

// spread is how much later a hedge counts in its line for each seat that had it first, and the most that is added at
// random. Otherwise all the seats that hold one source's backlog would be bundling the same writes at once.
const spread = 2 * time.Second

// lineUp puts a ticket of a queued item into its source's line, or refuses it. It pushes out those that no longer fit.
func (ac *Controller) lineUp(t *ticket) {
	w, source := ac.world, t.client.Source()
	if reason, barred := ac.barred(source, t.item.envelope); barred {
		ac.turnAway(t, reason)
		return
	}
	if !ac.hasRoom(source, t.class, t.cost, t.waits()) {
		ac.pushOut(t)
		return
	}
	if t.order = t.began; t.rank > 0 {
		t.order += time.Duration(t.rank)*spread + time.Duration(w.Dice.Int64N(int64(spread)))
	}
	if t.Overdue {
		t.order -= w.Backlog
	}
	q := ac.queueOf(source, t.class)
	if t.place.release(); !t.waits() {
		q.hurried = append(q.hurried, t)
	}
	q.push(t)
	for owed := t.cost; owed > 0 && q.cost > t.cost; {
		last := q.last()
		if q.cost <= ac.roomFor(t.class, last.waits()) {
			return
		}
		owed -= last.cost
		ac.pushOut(last)
	}
}

// waits reports whether a ticket counts as patient. One whose write must be bundled again always does. Otherwise, after
// a failed bundle or the end of an epoch, every seat would refuse it at once, and late.
func (t *ticket) waits() bool { return t.Patient || t.item.promised }

// shed refuses the tickets that have waited for too long behind a backlog, of clients who are not patient.
func (ac *Controller) shed(q *fairQueue) {
	for len(q.hurried) > 0 {
		if t := q.hurried[0]; t.line != nil {
			if q.cost <= ac.roomFor(t.class, false) || !ac.world.Reached(t.began+ac.world.Room/2) {
				return
			}
			ac.pushOut(t)
		}
		q.hurried[0], q.hurried = nil, q.hurried[1:]
	}
}

// withdraw takes an item out of the queue. Its tickets then count against the places again.
func (ac *Controller) withdraw(it *item) {
	it.queued = false
	for _, t := range it.tickets {
		if t.line != nil {
			t.place.renew(t.cost)
		}
		ac.unqueue(t)
	}
}

func (ac *Controller) unqueue(t *ticket) {
	if t.held = false; t.line != nil {
		t.line.remove(t)
	}
}

// leaveQueue takes a closed ticket out of its line. If it was its item's last ticket, the item leaves the queue too.
func (ac *Controller) leaveQueue(t *ticket) {
	ac.unqueue(t)
	if it := t.item; it.queued && len(it.tickets) == 0 {
		if it.queued, it.listed = false, it.repair; it.listed {
			ac.watched = append(ac.watched, it)
		}
	}
}

// passedAtOnce bounds the tickets that one turn of the loop may drop from the queue as no longer worth bundling. That
// can be true of a whole backlog, and votes would wait meanwhile.
const passedAtOnce = 2048

// popper returns a function that takes the next item to be bundled out of a queue, or returns nil.
func (ac *Controller) popper(q *fairQueue) func() *item {
	passes := ac.world.Stint(passedAtOnce)
	return func() *item {
		for ; !q.isEmpty() && passes > 0; passes-- {
			if it := ac.callUp(q.first()); it != nil {
				return it
			}
		}
		if passes == 0 {
			ac.world.Reached(ac.world.Now + 1)
		}
		return nil
	}
}

// callUp takes the ticket whose turn has come out of the queue, and returns its item if that is to be bundled. This is the one place
// where a source pays for the lane.
func (ac *Controller) callUp(t *ticket) *item {
	it, source := t.item, t.client.Source()
	switch reason, barred := ac.barred(source, it.envelope); {
	case ac.needsNoBundle(it):
		ac.withdraw(it)
		ac.pursue(it)
	case barred:
		ac.turnAway(t, reason)
	case ac.world.Now > t.began+ac.world.Backlog && !it.promised: // Its ticket would expire before it had an outcome.
		ac.pushOut(t)
	case !ac.takeRation(it, source):
		ac.turnAway(t, ac.overload(world.Ration, 1))
	default:
		t.line.charge(t)
		ac.withdraw(it)
		ac.hold(it, source)
		return it
	}
	return nil
}
