package desk

import (
	"maps"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/slots"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// gatherFor is how long records gather after a bundle that was not full. Whatever its size, a bundle costs every peer a
// signature to check, and two runs from each of the others: see journal/cost-of-a-write.md.
const gatherFor = 20 * time.Millisecond

// patience is how long a record of each class waits for room in a bundle before it is refused.
var patience = [lanes.Classes]time.Duration{lanes.Claims: 400 * time.Millisecond, lanes.Updates: 800 * time.Millisecond}

// juniorWeight makes a junior claim take so many of its source's turns. It has passed by the throttle on notices, so a mob of
// them must not be able to keep the other claims waiting, and the throttle shut.
const juniorWeight = 6

// outbox is the records that this seat means to bundle. Sources take turns, and updates go before claims.
type outbox struct {
	queues   [lanes.Classes]lanes.Fair[Source, *ticket]
	budgets  [lanes.Classes]lanes.Budget
	window   lanes.Window
	checking bool          // the next bundle's records are being verified
	due      time.Duration // when the one after may be begun
	// crowdedUntil is set when a claim has waited long although it is small, and its source had nothing else queued.
	crowdedUntil time.Duration
	forgers      map[Source]time.Duration // when each was last found out
	claimsTurn   bool                     // the last bundle was of updates alone
	warned       bool                     // of the present congestion
}

func (o *outbox) len() int { return o.queues[lanes.Claims].Len() + o.queues[lanes.Updates].Len() }

func (d *Desk) enqueue(t *ticket) {
	queue := &d.outbox.queues[lanes.ClassOf(t.record)]
	t.queuedAt = d.Now
	d.flights.board(t)
	cost := lanes.Cost(t.record)
	if t.ripening.Junior {
		cost *= juniorWeight
	}
	_, behind := queue.Oldest(t.source)
	t.modest = !behind && cost <= 2*lanes.Quantum
	queue.Push(t.source, t, cost)
}

// Congested implements slots.Desk.
func (d *Desk) Congested() bool { return d.outbox.window.Congested(d.Now) }

// Lateness implements slots.Desk.
func (d *Desk) Lateness() time.Duration { return d.outbox.window.Lateness(d.Now) }

// Answered notes that a peer has dealt with this seat's bundles up to a number.
func (d *Desk) Answered(seat int, number uint64) { d.outbox.window.Answer(d.Now, d.Size, seat, number) }

// Excuse notes that a peer may have lost some of this seat's bundles. It will never answer those, and that is no congestion.
func (d *Desk) Excuse(seat int) { d.outbox.window.Excuse(d.Now, d.Size, seat) }

// A parcel is the records that are taken up for one bundle.
type parcel struct {
	tickets []*ticket
	records []*record.Record
	bytes   int
}

func (p *parcel) full() bool {
	return len(p.records) == cert.MaxBundle || p.bytes > wire.MaxBundleBytes-record.MaxSize
}

// bundle starts on the next bundle if it is time, and returns when to try again.
func (d *Desk) bundle() (wake time.Duration) {
	o := &d.outbox
	switch {
	case o.checking || o.len() == 0 || !d.Live():
		return world.Never
	case d.Now < o.due:
		return o.due
	}
	o.due = d.Now + lanes.BundleEvery
	var p parcel
	// A lane that holds much has checkpoints far behind. Where claims queue, updates go in a bundle apart, which will not.
	apart, spent := o.window.Lateness(d.Now) > 0 || len(d.flights.limits) > 0, 0
	if d.Lane.Held() < lanes.MaxHeld/2 && !(apart && o.claimsTurn) {
		spent = d.fill(&p, lanes.Updates, 0)
	}
	o.claimsTurn = apart && spent > 0
	if d.Lane.Held() < lanes.MaxHeld*3/8 && !o.claimsTurn {
		d.fill(&p, lanes.Claims, spent)
	}
	if len(p.records) == 0 {
		return o.due
	}
	if !p.full() {
		o.due = d.Now + gatherFor
	}
	o.checking = true
	d.Slots.Validate(p.records, func(verdicts []error) {
		o.checking = false
		d.send(&p, verdicts)
	})
	return o.due
}

// fill adds records of a class to a parcel, as far as the window and the budget allow, and returns their cost.
func (d *Desk) fill(p *parcel, class lanes.Class, already int) (cost int) {
	o, rules := &d.outbox, d.Rules()
	room := min(o.window.Room(rules, class)-already, int(o.budgets[class].Left(d.Now, class.Rate(rules))))
	for cost < room && o.queues[class].Len() > 0 && !p.full() {
		_, t := o.queues[class].Pop()
		if t.client != nil && t.arrived <= o.forgers[t.source] {
			d.turnAway(t, wire.Overloaded)
		}
		if t.ended {
			continue
		}
		next := d.plan(t) // much may have happened while it was queued
		if next.record == nil {
			d.release(t)
			continue
		}
		d.counters.Bundled[next.cause]++
		p.tickets, p.records = append(p.tickets, t), append(p.records, next.record)
		p.bytes += len(next.record.Bytes())
		cost += lanes.Cost(next.record)
	}
	return cost
}

// release takes a ticket back from the outbox.
func (d *Desk) release(t *ticket) {
	t.queuedAt = 0
	if t.bundledAt == 0 {
		d.flights.land(t, d.Now)
	}
	if t.client == nil {
		d.end(t)
	}
	d.look(t)
}

// send bundles those of a parcel's records that are valid, and refuses the others.
func (d *Desk) send(p *parcel, verdicts []error) {
	var valid []*record.Record
	for i, verdict := range verdicts {
		switch t := p.tickets[i]; {
		case verdict == nil && d.Live():
			valid = append(valid, p.records[i])
			d.flights.depart(t, d.Now)
		case verdict == nil || verdict == slots.ErrEarly:
			d.turnAway(t, wire.NotReady)
		case t.client != nil:
			d.noteForgery(t)
			d.turnAway(t, wire.ReasonFor(verdict))
		}
	}
	if b := d.Slots.Pack(valid); b != nil {
		o, load := &d.outbox, lanes.LoadOf(b.Records)
		for class := range lanes.Classes {
			o.budgets[class].Charge(d.Now, class.Rate(d.Rules()), load.Cost[class])
		}
		number := o.window.Send(d.Now, load.Cost[lanes.Claims]+load.Cost[lanes.Updates])
		d.Answered(d.Self, number)
		d.notices.due = 0 // so that the waiting notices share the bundle's packets
		d.passNotices()
		d.SendTo(d.Peers(), &wire.Bundle{Bundle: b, Number: number})
	}
	for _, t := range p.tickets {
		d.release(t)
	}
}

// noteForgery has a source fined. All that it has handed over so far is refused unchecked, or it could send a great many at once.
func (d *Desk) noteForgery(t *ticket) {
	t.client.Forged()
	if d.outbox.forgers == nil {
		d.outbox.forgers = map[Source]time.Duration{}
	}
	d.outbox.forgers[t.source] = d.Now
}

func (d *Desk) reviewOutbox() {
	o := &d.outbox
	maps.DeleteFunc(o.forgers, func(_ Source, at time.Duration) bool { return d.Now > at+ticketLife })
	o.window.Review(d.Now, d.Rules())
	if d.Congested() != o.warned {
		o.warned = d.Congested()
		d.Log.Info("the peers' answers to this seat's bundles have changed pace", "congested", o.warned, "queued", o.len())
	}
	d.Ripeness.Late(o.window.Lateness(d.Now))
	var needless []*ticket
	var waited, sources time.Duration
	for class := range lanes.Classes {
		o.queues[class].Trim(func(_ Source, t *ticket) bool {
			if !t.ended && d.plan(t).record == nil { // another seat was quicker
				needless = append(needless, t)
				return true
			}
			d.reviewWait(t, class)
			if !t.ended && t.led() {
				waited, sources = waited+t.shared(d.Now), sources+1
			}
			return t.ended
		})
	}
	d.notices.throttle.Review(d.Now, waited/max(1, sources))
	for _, t := range needless {
		d.release(t)
	}
}

// shared returns how much of a queued claim's wait could be shortened by taking fewer notices from everyone. A source that is backed
// up is refused its notices anyway, and a mob can have liars pass them on instead.
func (t *ticket) shared(now time.Duration) time.Duration {
	if t.modest {
		return now - t.queuedAt
	}
	return min(now-t.queuedAt, backedUp)
}

// reviewWait refuses a record that has waited too long for a bundle. A claim that had the lead has given its name away, so it is
// kept for as long as its rivals are kept waiting.
func (d *Desk) reviewWait(t *ticket, class lanes.Class) {
	limit := patience[class]
	if t.ended || d.Now < t.queuedAt+limit {
		return
	}
	if class == lanes.Claims && t.modest {
		d.outbox.crowdedUntil = d.Now + limit
	}
	if t.led() {
		limit = max(limit, d.Ripeness.Patience(d.Rules())-overdueAfter)
	}
	if d.Now >= t.queuedAt+limit {
		d.turnAway(t, wire.Overloaded)
	}
}
