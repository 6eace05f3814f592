package admission

import (
	"time"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/notifier"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A small request can earn a large answer long after it was taken, and a whole window's fall due together. If all were
// sent at once they would overflow their connections, and with them the link that a relay's clients share. So an
// answer is sent only while its client's connection has room. The rest wait here, where they are small, in a line for
// each client.

// An Outlet is a Client that can say when it should be sent no more answers for now. Any other Client always has room.
type Outlet interface{ IsBackedUp() bool }

const (
	// mostDebts bounds the answers that wait, which sources share as they do places. Beyond it a write is refused.
	mostDebts = executor.MostWaiting
	// mostKeptBytes bounds the outcomes that wait ready made. The others are made again in their turn, which by then
	// may take a proof from the ledger. That is larger than a list's certificate, and does not state the lot.
	mostKeptBytes = 256 << 20
	// mostRemade bounds the answers that are being made again. Those are sent as they come, without a look for room.
	mostRemade = notifier.ShownAtOnce
	// owedLife is how long an answer may wait. A full window's take about that long at 40 Mbit/s.
	owedLife = 3 * time.Minute

	// sentInATurn is how many answers one client is sent before the next has its turn, and owedEvery is the time
	// between two looks for room.
	sentInATurn, owedEvery = 32, 4 * time.Millisecond
	// linesInAPause is for how many lines that time grows by as much again, or a mob that does not read could keep the
	// loop busy with looking.
	linesInAPause = 2000
)

// A debt is an answer that has fallen due and has not been sent. It refers to no item, so it keeps no bundle in memory.
type debt struct {
	*ticket                // is not open, and has what it takes to make the answer again
	outcome *wire.Outcome  // nil if it was not kept
	roster  *roster.Roster // the roster under which the outcome was made
}

// owed holds the debts.
type owed struct {
	places    pool
	keptBytes int
	remade    int

	lines  map[Client]*[]debt // oldest first
	turns  []Client           // those that have a line
	lookAt time.Duration

	// echoes are the outcomes of a draw's claims that another seat has bundled, and so has most likely answered. Four
	// in five of a window's outcomes are such repeats, and if they all left at once an update's outcome would wait
	// behind them. So they join their clients' lines at a pace, oldest first.
	echoes   []debt
	echoPace world.Pace
}

// echoSpeed is how many echoes are sent in the time that one small claim takes of a lane. At the end of a window the
// shares have just filled the link, so clients get only their least part of it, and the echoes must fit in that.
const echoSpeed = 4

// echoesAtOnce is how many leave together.
const echoesAtOnce = 512

func isBackedUp(c Client) bool {
	if hedging, isHedge := c.(Hedging); isHedge {
		c = hedging.Client
	}
	outlet, isOutlet := c.(Outlet)
	return isOutlet && outlet.IsBackedUp()
}

func (t *ticket) isEcho() bool {
	return t.item != nil && !t.item.bundled && !t.isCopy && t.item.hedge != nil && t.item.hedge.asked != 0
}

// deliver sends a ticket its answer, or else makes that a debt. The request is the one that it answers.
func (ac *Controller) deliver(t *ticket, r *notifier.Request, m wire.Message) {
	o := &ac.owed
	if t.isRemade || !t.isEcho() && (len(o.lines) == 0 || o.lines[t.client] == nil) && !isBackedUp(t.client) {
		t.client.Send(m)
		return
	}
	place, taken := o.places.take(t.client.Source(), 1, mostDebts)
	switch {
	case !taken && !isBackedUp(t.client):
		t.client.Send(m)
		return
	case !taken:
		ac.refuseOwed(t, world.Place)
		return
	}
	d := debt{ticket: &ticket{
		client: t.client, place: place, expires: ac.world.Now + owedLife, digest: t.digest, peek: t.peek, wasBundled: t.isBundled(),
		request: &notifier.Request{Slot: r.Slot, Kind: r.Kind, Write: r.Write, Paid: r.Paid},
	}}
	if outcome, isOutcome := m.(*wire.Outcome); isOutcome && o.keptBytes+outcome.Weight() <= mostKeptBytes {
		d.outcome, d.roster, o.keptBytes = outcome, ac.world.Verifier.Roster(), o.keptBytes+outcome.Weight()
	}
	if t.isEcho() {
		o.echoes = append(o.echoes, d)
	} else {
		o.line(d)
	}
}

// refuseOwed tells a client that it will not be sent its answer. A watch lapses in silence.
func (ac *Controller) refuseOwed(t *ticket, why world.Shortage) {
	if t.peek != nil {
		ac.refusePeek(t.client, t.peek, wire.Overloaded)
	} else if !t.digest.IsZero() {
		ac.refuse(t.client, t.digest, ac.overload(why, 1))
	}
}

func (o *owed) line(d debt) {
	line := o.lines[d.client]
	if line == nil {
		line = new([]debt)
		o.lines[d.client], o.turns = line, append(o.turns, d.client)
	}
	*line = append(*line, d)
}

// releaseEchoes moves the echoes whose time has come to their clients' lines.
func (ac *Controller) releaseEchoes() {
	for o := &ac.owed; len(o.echoes) > 0 && ac.world.Reached(o.echoPace.Next(0)); {
		some := o.echoes[:min(len(o.echoes), echoesAtOnce)]
		for _, d := range some {
			o.line(d)
		}
		clear(some)
		o.echoes = o.echoes[len(some):]
		o.echoPace.Spend(ac.world.Now, world.TimeFor(len(some)*seal.SignatureCost/echoSpeed, ac.rules().ClaimBytes))
	}
}

// payDebts sends the answers that there is room for, to each client in turn, and no more than one job of the notifier's would.
func (ac *Controller) payDebts() {
	o := &ac.owed
	if ac.releaseEchoes(); len(o.turns) == 0 || !ac.world.Reached(o.lookAt) {
		return
	}
	// A client that is passed over is not looked at again, and keeps its place. So when a link that many share has room
	// for a few, those that were served last are the last next time.
	turns := o.turns
	o.turns = make([]Client, 0, len(turns))
	for paid := 0; len(turns) > 0 && paid < notifier.ShownAtOnce; turns = turns[1:] {
		c := turns[0]
		count := ac.payLine(o.lines[c])
		switch paid += count; {
		case len(*o.lines[c]) == 0:
			delete(o.lines, c)
		case count == 0:
			o.turns = append(o.turns, c)
		default:
			turns = append(turns, c)
		}
	}
	o.turns = append(o.turns, turns...)
	if o.lookAt = ac.world.Now + owedEvery + time.Duration(len(o.turns)/linesInAPause)*owedEvery; len(o.turns) > 0 {
		ac.world.Reached(o.lookAt)
	}
}

// payLine gives one client its turn, and returns how many of its debts have left its line.
func (ac *Controller) payLine(line *[]debt) (count int) {
	o := &ac.owed
	for ; count < sentInATurn && len(*line) > 0; count++ {
		d := (*line)[0]
		switch {
		case ac.world.Now >= d.expires:
			ac.refuseOwed(d.ticket, world.Expired)
			d.place.end()
		case isBackedUp(d.client):
			return count
		case d.outcome != nil && d.roster == ac.world.Verifier.Roster(): // Under another roster the client might refuse it.
			d.client.Send(d.outcome)
			d.place.end()
		case o.remade >= mostRemade:
			return count
		default:
			o.remade, d.isRemade = o.remade+1, true
			ac.ask(ac.open(d.ticket), *d.request)
		}
		if d.outcome != nil {
			o.keptBytes -= d.outcome.Weight()
		}
		(*line)[0], *line = debt{}, (*line)[1:]
	}
	return count
}
