package desk

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/teller"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Watch sends a client the outcome of a slot, once it has one. A watch that finds no place is dropped.
func (d *Desk) Watch(c Client, slot record.Slot) {
	if slot.Version == 0 {
		return
	}
	if place, taken := d.watches.take(c.Source(), 1, d.world.Watches); taken {
		d.ask(d.open(&ticket{client: c, place: place}), teller.Request{Slot: slot})
	}
}

// Peek sends a client the newest certified record of a name that this operator has, with no proof that it is fresh.
func (d *Desk) Peek(c Client, m *wire.Peek) {
	place, taken := d.watches.take(c.Source(), 1, d.world.Watches)
	if !taken {
		c.Send(&wire.Refusal{ID: m.ID, Reason: wire.Overloaded, RetryMS: int(d.world.Room.Milliseconds())})
		return
	}
	d.ask(d.open(&ticket{client: c, place: place, peek: m}), teller.Request{Slot: record.Slot{Name: m.Name}, Kind: teller.Peek})
}

func (d *Desk) ask(t *ticket, r teller.Request) {
	if r.For, t.request = t, &r; t.getsANotice() {
		r.Kind = teller.Notice
	}
	d.teller.Ask(t.request)
}

// awaitUpdate has a ticket wait for any certified record of its update's slot, or of a later version.
func (d *Desk) awaitUpdate(t *ticket, update *record.Record) {
	r := teller.Request{Slot: update.Slot()}
	if t.item != nil && !t.isCopy {
		r.Write = update.Digest()
	}
	d.ask(t, r)
}

// awaitClaim is for a ticket whose write the fold has taken. Only the first for an envelope has paid for its outcome, with room in a lane.
func (d *Desk) awaitClaim(t *ticket, slot record.Slot) {
	if t.request == nil && t.item.envelope != nil {
		d.ask(t, teller.Request{Slot: slot, Kind: teller.Claim, Write: t.item.digest, Paid: !t.isCopy})
	}
}

// Hear takes the news of the fold and of the marks. The teller must know a block's winners and losers before it is asked about them.
func (d *Desk) Hear() {
	f := d.parts.Fold
	for _, l := range world.Take(&f.Listed) {
		d.teller.Drawn(l)
	}
	for _, l := range world.Take(&f.Losers) {
		d.teller.Losers(l)
	}
	d.Verdicts(world.Take(&f.Verdicts))
	for _, l := range world.Take(&f.Certified) {
		d.teller.Certified(l)
	}
	for _, l := range world.Take(&d.parts.Marks.Certified) {
		d.teller.Early(l)
	}
	for _, l := range world.Take(&f.Vouched) {
		d.teller.Vouched(l)
	}
}

// Land takes the slots of a checkpoint that has reached the ledger.
func (d *Desk) Land(slots []record.Slot) { d.teller.Land(slots) }

// Survey answers all whose outcome is in the ledger, however it came there.
func (d *Desk) Survey() {
	for t := range d.tickets.all() {
		if t.request != nil {
			d.teller.Ask(t.request)
		}
	}
}

// getsANotice reports whether a ticket is only to be told that there is an outcome: see Hedging. In a backlog most are, so no certificate is
// put together for them, and no proof is read.
func (t *ticket) getsANotice() bool {
	_, isHedge := t.client.(Hedging)
	return isHedge && (t.item == nil || !t.item.bundled)
}

// reply sends what the teller has worked out.
func (d *Desk) reply(replies []teller.Reply) {
	for some := range slices.Chunk(replies, warmedAtOnce) {
		warmReplies(some)
		for _, reply := range some {
			if t := reply.For.(*ticket); !t.closed {
				t.request = nil
				d.answer(t, reply)
			}
		}
	}
}

func (d *Desk) answer(t *ticket, reply teller.Reply) {
	switch {
	case reply.Roster != d.world.Verifier.Roster():
		d.ask(t, teller.Request{Slot: reply.Slot, Kind: reply.Kind, Write: reply.Write, Paid: reply.Paid})
		return
	case t.peek != nil:
		d.showNewest(t, reply.Answer)
	case t.getsANotice():
		t.client.Send(&wire.Refusal{Record: t.digest, Reason: wire.Elsewhere})
	case reply.Certified == nil: // This seat has bundled its update since it asked for a notice.
		d.ask(t, teller.Request{Slot: reply.Slot, Paid: true})
		return
	default:
		bundled := t.item != nil && t.item.bundled
		d.deliver(t, &wire.Outcome{Slot: reply.Slot, Certified: reply.Certified, Bundled: bundled, Loss: reply.Loss})
	}
	if t.began != 0 {
		d.world.Counters.Latency[t.class].Add(d.world.Now - t.began)
	}
	d.close(t)
}

func (d *Desk) showNewest(t *ticket, answer *cert.Answer) {
	if answer == nil {
		t.client.Send(&wire.Refusal{ID: t.peek.ID, Reason: wire.NotReady, RetryMS: int(d.world.Room.Milliseconds())})
	} else {
		t.client.Send(&wire.Answer{ID: t.peek.ID, Answer: *answer})
	}
}
