// Package admission is the side of an operator that faces its clients. It takes or refuses their writes, decides which of them this
// seat bundles, and tells each client its outcome. All of it serves progress only.
//
// tickets.go has the clients, items.go the writes, queueing.go which of those wait for the lane, fair.go in what order, and room.go how many may leave.
// cargo.go has the bundles that hold them, reliance.go and
// rest.go how long those are waited for, letdowns.go which are not, and opening.go what the rules of an opening add.
// answers.go has the notifier work out the outcomes, and sends them.
// quotas.go divides the seat's allowance among its sponsors, holds.go charges them, and hedges.go keeps seats from paying twice.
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
	// Source is whom the client counts as, when the room for writes is shared out. It must be comparable.
	Source() Source
}

// Hedging is a Client whose writes another seat was given first. It is sent a notice in place of a certificate, unless
// this seat has bundled the write. Otherwise five seats would each send it the same two kilobytes.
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

// A Controller serves one operator's clients. It outlasts the sessions, so a client does not notice the end of an epoch.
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
	echoes         echoes
	letdowns       [lanes.Classes]letdowns

	quotas         quotas
	unpaidBundles  []unpaidBundle // oldest first
	sponsorsPlaces pool

	writes
}

// New returns a Controller that refuses all writes until Begin.
func New(w *world.World) *Controller {
	ac := &Controller{world: w, quotas: newQuotas(), writes: newWrites(w)}
	ac.notifier = notifier.New(w, ac.reply)
	return ac
}

// Begin starts a session. Whatever the admission controller has not answered is bundled again, unless a bundle that the lanes have inherited holds it.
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
		if old.via.RuledOut() { // A mob leaves tens of thousands, which would take all the room.
			ac.turnAway(t, ac.overload(world.Lapsed, 1))
			continue
		}
		it := ac.item(old.digest)
		it.promised, it.bundled = true, old.bundled
		ac.attach(t, old.digest, old.envelope, old.update)
	}
	ac.Survey()
}

// End ends a session.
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

// decided reports whether a slot needs no more bundling.
func (ac *Controller) decided(slot record.Slot) bool {
	if ac.parts == nil {
		return ac.world.Ledger.Newest(slot.Name).Slot.Version >= slot.Version
	}
	return ac.parts.Executor.Settled(slot)
}

// admit gives a write a place, or refuses it.
func (ac *Controller) admit(c Client, manner Manner, digest record.Digest, class lanes.Class, cost int) *ticket {
	source := c.Source()
	place, taken := ac.placesOf(source, class).take(source, cost, ac.capacity(class, ac.world.Places+ac.world.Backlog))
	if !taken {
		ac.refuse(c, digest, ac.overload(world.Place, 1))
		return nil
	}
	return ac.open(&ticket{client: c, place: place, digest: digest, class: class, Manner: manner, cost: cost, began: ac.world.Now})
}

// capacity returns the cost that this seat's lane carries in some time.
func (ac *Controller) capacity(class lanes.Class, span time.Duration) int {
	return world.AmountIn(span, class.Rate(ac.rules()))
}

func (ac *Controller) rules() roster.Rules {
	if ac.parts == nil {
		return ac.world.Verifier.Roster().Rules
	}
	return ac.parts.Session.Roster.Rules
}

// overload counts so many writes as refused for a shortage, and returns the reason that their clients are given.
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

// refuseOldRoster sends the changes of roster first, unless the client has just been told. They can be a hundred times the size of
// an envelope, and one message may hold a thousand of those.
func (ac *Controller) refuseOldRoster(c Client, digest record.Digest, e *seal.Hashed, told map[Client]bool) {
	if !told[c] {
		told[c] = true
		c.Send(&wire.Rosters{Changes: ac.world.Verifier.Changes(e.Roster())})
	}
	ac.refuse(c, digest, wire.OldRoster)
}

// Tick does what is due.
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
	ac.sendEchoes()
	ac.age()
	ac.notifier.Tick()
}
