// Package admission is the side of an operator that faces its clients. It takes or refuses their writes, decides which
// of them this seat puts into bundles, and tells each client its outcome. A mistake here can delay a write, but cannot
// make an answer wrong. "Admission" in docs/operator-protocol.md has the rules.
//
// Three types carry the state. A ticket is one client's wait for an outcome. An item is one write, which several
// clients and bundles may have brought. A cargo is the writes of one bundle.
//
//   - queueing.go, fair.go and room.go say which writes wait for the lane, in what order, and how many may leave.
//   - reliance.go, rest.go and letdowns.go say how long a peer's bundle is waited for, before this seat bundles the
//     write too.
//   - answers.go has the notifier work out the outcomes, and owed.go sends them as their clients have room.
//   - opening.go, quotas.go, holds.go and hedges.go ration claims during a registry's opening, and charge sponsors.
package admission

import (
	"time"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/notifier"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A Client is a connection from an owner or a mirror.
type Client interface {
	Send(wire.Message)
	// Source says whose share of the room for writes the client uses. It must be comparable.
	Source() Source
}

// Hedging is a Client that has sent its writes to another seat first. It is sent a short notice in place of a
// certificate, unless this seat has bundled the write. Otherwise five seats would each send it the same two kilobytes.
type Hedging struct{ Client }

// A Source is one sender, however many connections it has.
type Source any

// Parts are the rest of the operator during one session, as far as a Controller uses it.
type Parts struct {
	Session  *world.Session
	Lanes    *lanes.Lanes
	Executor *executor.Executor
	Marks    *fastpath.Marks
}

// A Controller serves one operator's clients. It lives on from one session to the next, so a client does not notice the
// end of an epoch.
type Controller struct {
	world *world.World
	parts *Parts // nil between sessions

	places         [lanes.Classes]pool // for the writes that it has taken and not answered
	watches        pool
	parked         pool // for the claims that wait for a draw
	tickets        roll
	notifier       *notifier.Notifier
	nextAge        time.Duration
	nextSentReview time.Duration
	hasEntries     bool // an envelope has waited for a draw. Until then, age need not read each ticket's item
	owed           owed
	letdowns       [lanes.Classes]letdowns

	quotas         quotas
	unpaidBundles  []unpaidBundle // oldest first
	sponsorsPlaces pool

	writes
}

// New returns a Controller that refuses all writes until Begin.
func New(w *world.World) *Controller {
	ac := &Controller{world: w, quotas: newQuotas(), writes: newWrites(w), owed: owed{lines: map[Client]*[]debt{}}}
	ac.notifier = notifier.New(w, ac.reply)
	return ac
}

// Begin starts a session. Every unanswered write is bundled again, unless it is in a bundle that the lanes have kept
// from the last session.
func (ac *Controller) Begin(parts *Parts) {
	for t := range ac.tickets.all() {
		if t.line != nil || t.held {
			ac.withdraw(t.item)
		}
	}
	ac.parts, ac.writes = parts, newWrites(ac.world)
	ac.carryHolds()
	for _, b := range world.Take(&parts.Lanes.Arrived) {
		ac.Arrived(b)
	}
	told := map[Client]bool{}
	for t := range ac.tickets.all() {
		old := t.item
		if old == nil || old.settled {
			continue
		}
		if t.item = nil; old.update == nil && old.envelope.Roster() < parts.Session.Roster.Version() {
			ac.refuseOldRoster(t.client, t.digest, old.envelope, told)
			ac.close(t)
			continue
		}
		if old.via.RuledOut() { // It can never be due. A mob leaves tens of thousands of those, which would take all the room.
			ac.turnAway(t, ac.overload(world.Lapsed, 1))
			continue
		}
		it := ac.item(old.digest)
		it.promised, it.bundled = true, old.bundled
		ac.attach(t, old.digest, old.envelope, old.update)
	}
	ac.Survey()
}

// End ends a session. Clients' tickets stay open for the next.
func (ac *Controller) End() {
	ac.settle()
	ac.parts = nil
	ac.notifier.Forget()
}

// Submit takes a client's writes, which have been found well formed. Unless ready, it refuses them all.
func (ac *Controller) Submit(c Client, envelopes []*seal.Hashed, updates []*record.Record, ready bool) {
	ready = ready && ac.parts != nil
	c, manner := mannerOf(c)
	told := map[Client]bool{}
	for _, e := range envelopes {
		digest, key := e.Digest(), ac.keyOf(e)
		switch reason, barred := ac.barred(c.Source(), e); {
		case !ready || e.Roster() > ac.parts.Session.Roster.Version() || !ac.parts.Session.JudgesClaims():
			ac.refuse(c, digest, wire.NotReady)
		case e.Roster() < ac.parts.Session.Roster.Version():
			ac.refuseOldRoster(c, digest, e, told)
		case barred && ac.find(key) == nil:
			ac.refuse(c, digest, reason)
		case ac.find(key) == nil && !ac.hasRoom(c.Source(), lanes.Claims, e.Cost(), manner.Patient):
			ac.refuseRoom(c, digest, lanes.Claims) // It would be refused below too, but after much more work.
		default:
			if t := ac.admit(c, manner, digest, lanes.Claims, e.Cost()); t != nil {
				ac.attach(t, key, e, nil)
			}
		}
	}
	for _, r := range updates {
		if !ready && !ac.decided(r.Slot()) {
			ac.refuse(c, r.Digest(), wire.NotReady)
		} else if t := ac.admit(c, manner, r.Digest(), lanes.Updates, wire.UpdateCost(r)); t != nil {
			// An update has its outcome as soon as any record of its slot is certified.
			if ready && !ac.parts.Marks.IsCertified(r.Slot()) && !ac.decided(r.Slot()) {
				ac.attach(t, r.Digest(), nil, r)
			}
			if !t.closed {
				ac.awaitUpdate(t, r)
			}
		}
	}
}

// decided reports whether a slot already has a winner, so that no write for it needs bundling.
func (ac *Controller) decided(slot record.Slot) bool {
	if ac.parts == nil {
		return ac.world.Ledger.Newest(slot.Name).Slot.Version >= slot.Version
	}
	return ac.parts.Executor.Settled(slot)
}

// admit opens a ticket for a client's write. If the client's source has had its share of the places, it refuses the
// write and returns nil.
func (ac *Controller) admit(c Client, manner Manner, digest record.Digest, class lanes.Class, cost int) *ticket {
	source := c.Source()
	place, taken := ac.placesOf(source, class).take(source, cost, ac.capacity(class, ac.world.Places+ac.world.Backlog))
	if !taken {
		ac.refuse(c, digest, ac.overload(world.Place, 1))
		return nil
	}
	return ac.open(&ticket{client: c, place: place, digest: digest, class: class, Manner: manner, cost: cost, began: ac.world.Now})
}

// capacity returns how much this seat's lane carries in a span of time, by the writes' cost.
func (ac *Controller) capacity(class lanes.Class, span time.Duration) int {
	return world.AmountIn(span, class.Rate(ac.rules()))
}

func (ac *Controller) rules() roster.Rules {
	if ac.parts == nil {
		return ac.world.Verifier.Roster().Rules
	}
	return ac.parts.Session.Roster.Rules
}

// overload counts some refused writes in the metrics, by what was lacking, and returns the reason that their clients
// are given.
func (ac *Controller) overload(why world.Shortage, writes int) wire.Reason {
	ac.world.Counters.OverloadsBy[why] += uint64(writes)
	return wire.Overloaded
}

func (ac *Controller) refuse(c Client, digest record.Digest, reason wire.Reason) {
	c.Send(ac.refusal(c, digest, reason))
}

// refusal counts a write as refused, and returns what its client is to be told.
func (ac *Controller) refusal(c Client, digest record.Digest, reason wire.Reason) *wire.Refusal {
	m := &wire.Refusal{Record: digest, Reason: reason}
	if reason.Temporary() { // The time is random, so that those who are refused together do not come back together.
		m.RetryMS = int((ac.world.FetchAfter + time.Duration(ac.world.Dice.Int64N(int64(2*ac.world.FetchAfter)))).Milliseconds())
	}
	ac.world.Counters.Refused++
	if ac.world.Counters.RefusedBy[reason]++; reason == wire.NoAllowance {
		ac.quotas.of(c.Source()).Refused++
	}
	return m
}

// refuseOldRoster refuses an envelope that was sealed for a replaced roster, and first sends the changes of roster so
// that the client can seal it again. Those can be a hundred times the size of an envelope, and one message may hold a
// thousand envelopes. So a client that is in told is not sent them again.
func (ac *Controller) refuseOldRoster(c Client, digest record.Digest, e *seal.Hashed, told map[Client]bool) {
	if !told[c] {
		told[c] = true
		c.Send(wire.FirstRosters(0, ac.world.Verifier.Changes(e.Roster())))
	}
	ac.refuse(c, digest, wire.OldRoster)
}

// Tick does the work of one turn of the loop: it checks, queues and bundles writes, and refuses those that have waited
// too long.
func (ac *Controller) Tick() {
	if ac.parts != nil {
		ac.settle()
		ac.forgetDropped()
		ac.check()
		ac.review()
		ac.ripen(lanes.Claims)
		ac.ripen(lanes.Updates)
		ac.bundle(lanes.Claims)
		ac.bundle(lanes.Updates)
		ac.shed(&ac.queues[lanes.Claims])
		ac.shed(&ac.queues[lanes.Updates])
		ac.shed(&ac.sponsorsQueue)
	}
	ac.payDebts()
	ac.age()
	ac.notifier.Tick()
}
