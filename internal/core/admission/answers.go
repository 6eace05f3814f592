package admission

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/notifier"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Watch sends a client the outcome of a slot, once it has one. The request is dropped if the client's source already
// has its share of the watches.
func (ac *Controller) Watch(c Client, slot record.Slot) {
	if slot.Version == 0 {
		return
	}
	if place, taken := ac.watches.take(c.Source(), 1, ac.world.Watches); taken {
		ac.ask(ac.open(&ticket{client: c, place: place}), notifier.Request{Slot: slot})
	}
}

// Peek sends a client the newest certified record of a name that this operator has, with no proof that it is fresh.
func (ac *Controller) Peek(c Client, m *wire.Peek) {
	place, taken := ac.watches.take(c.Source(), 1, ac.world.Watches)
	if !taken {
		ac.refusePeek(c, m, wire.Overloaded)
		return
	}
	ac.ask(ac.open(&ticket{client: c, place: place, peek: m}), notifier.Request{Slot: record.Slot{Name: m.Name}, Kind: notifier.Peek})
}

func (ac *Controller) ask(t *ticket, r notifier.Request) {
	if r.For, t.request = t, &r; t.getsANotice() {
		r.Kind = notifier.Notice
	}
	ac.notifier.Ask(t.request)
}

// awaitUpdate has a ticket wait for any certified record of its update's slot, or of a later version.
func (ac *Controller) awaitUpdate(t *ticket, update *record.Record) {
	r := notifier.Request{Slot: update.Slot()}
	if t.item != nil && !t.isCopy {
		r.Write = update.Digest()
	}
	ac.ask(t, r)
}

// awaitClaim has a ticket wait for the certificate of a slot, once the executor has opened its envelope. Only the first
// ticket for an envelope counts as paid for, since only that one has used room in a lane.
func (ac *Controller) awaitClaim(t *ticket, slot record.Slot) {
	if t.request == nil && t.item.envelope != nil {
		ac.ask(t, notifier.Request{Slot: slot, Kind: notifier.Claim, Write: t.item.digest, Paid: !t.isCopy})
	}
}

// Hear collects what the executor and the fast path have produced since the last turn, and passes it to the notifier.
// The order matters: the notifier must know a block's winners and losers before it is asked about them.
func (ac *Controller) Hear() {
	ex := ac.parts.Executor
	for _, l := range world.Take(&ex.Listed) {
		ac.notifier.Drawn(l)
	}
	for _, l := range world.Take(&ex.Losers) {
		ac.notifier.Losers(l)
	}
	ac.Verdicts(world.Take(&ex.Verdicts))
	for _, l := range world.Take(&ex.Certified) {
		ac.notifier.Certified(l)
	}
	for _, l := range world.Take(&ac.parts.Marks.Certified) {
		ac.notifier.FastPath(l)
	}
	for _, l := range world.Take(&ex.Vouched) {
		ac.notifier.Vouched(l)
	}
}

// Land tells the notifier that these slots are now in the ledger, so that it answers the clients who wait for them.
func (ac *Controller) Land(slots []record.Slot) { ac.notifier.Land(slots) }

// Survey asks the notifier again about every open ticket. An outcome may have reached the ledger without this operator
// executing it, as after a catch-up.
func (ac *Controller) Survey() {
	for t := range ac.tickets.all() {
		if t.request != nil {
			ac.notifier.Ask(t.request)
		}
	}
}

// getsANotice reports whether a ticket's client is only to be told that there is an outcome, and not sent the
// certificate: see Hedging. In a backlog that is true of most tickets, so it saves much work.
func (t *ticket) getsANotice() bool {
	_, isHedge := t.client.(Hedging)
	return isHedge && !t.isBundled()
}

// reply sends clients the outcomes that the notifier has worked out.
func (ac *Controller) reply(replies []notifier.Reply) {
	for some := range slices.Chunk(replies, warmedAtOnce) {
		warmReplies(some)
		for _, reply := range some {
			if t := reply.For.(*ticket); !t.closed {
				t.request = nil
				ac.answer(t, reply)
			}
		}
	}
}

func (ac *Controller) answer(t *ticket, reply notifier.Reply) {
	switch {
	case reply.Roster != ac.world.Verifier.Roster():
		ac.ask(t, notifier.Request{Slot: reply.Slot, Kind: reply.Kind, Write: reply.Write, Paid: reply.Paid})
		return
	case t.peek != nil && reply.Answer == nil:
		ac.refusePeek(t.client, t.peek, wire.NotReady)
	case t.peek != nil:
		ac.deliver(t, reply.Request, &wire.Answer{ID: t.peek.ID, Answer: *reply.Answer})
	case t.getsANotice():
		t.client.Send(&wire.Refusal{Record: t.digest, Reason: wire.Elsewhere})
	case reply.Certified == nil: // This seat has bundled its update since it asked for a notice.
		ac.ask(t, notifier.Request{Slot: reply.Slot, Paid: true})
		return
	default:
		ac.deliver(t, reply.Request, &wire.Outcome{Slot: reply.Slot, Certified: reply.Certified, Bundled: t.isBundled(), Loss: reply.Loss})
	}
	if t.began != 0 {
		ac.world.Counters.Latency[t.class].Add(ac.world.Now - t.began)
	}
	ac.close(t)
}

func (ac *Controller) refusePeek(c Client, m *wire.Peek, reason wire.Reason) {
	c.Send(&wire.Refusal{ID: m.ID, Reason: reason, RetryMS: int(ac.world.Room.Milliseconds())})
}
