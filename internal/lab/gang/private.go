package gang

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// hushOneIn is rare enough for a client to keep naming the seat first, and far above the one in a hundred that sets a p99.
const hushOneIn = 5

// hush holds up the writes for which the seat is named first. A private bundle brings the record to the client's honest
// backups, who then wait until it is overdue before they bundle it themselves.
//
// A client turns from a seat whose writes are usually slow. So the seat hands most of them to its nearest honest neighbour, as
// a client would.
type hush struct{ *player }

func (h hush) submitted(r *record.Record, first bool) {
	frozen := h.plays("pin") && h.isVictim(r)
	switch {
	case !first && !frozen:
	case h.friendsClaim(r) != nil:
		// Any vote that it got would be one against the friend.
	case !frozen && rand.N(hushOneIn) != 0:
		h.tell(roster.Set(0).With(h.lane.nearest), submit(r)[0])
	case h.lane.shut != 0:
		h.lane.carry(0, r)
		h.lies.Add(1)
	}
}

// echo bundles again, in private, whatever the honest have bundled. Those who get the copy store it, and say every entry once
// more on it. The others cannot read those runs: they hold each for seconds, and ask for the copy in vain.
type echo struct{ *player }

func (e echo) incoming(from *conn, m wire.Message) (kept bool) {
	if b := from.honestBundle(m); b != nil && e.lane.hasRoom() {
		// A copy of the same list would have the same root.
		e.lane.carry(0, b.Records...)
		e.lane.carry(0, e.claim(e.newName("echo")))
		e.lies.Add(uint64(len(b.Records)))
	}
	return false
}

// pin keeps bad records waiting in each victim's next slots: at every honest desk, and in the seat's own lane wherever it does not
// mind that being shut.
type pin struct {
	*player
	names    []string
	versions []atomic.Uint64 // for each, the newest that is known to be certified
}

func newPin(p *player) move {
	names := p.victims()
	return &pin{p, names, make([]atomic.Uint64, len(names))}
}

func (p *pin) begin(ctx context.Context) {
	for seat := range p.honest.Seats() {
		for _, from := range p.forgers()[:min(2, len(p.forgers()))] {
			p.launch(ctx, stream{from: from, to: seat, volley: p.atDesk, hear: p.learn})
		}
	}
	if p.seated() && p.lane.shut != 0 && len(p.names) > 0 {
		go every(ctx, 5*tick, func() {
			p.tell(p.lane.shut, p.lane.sign(p.pins(1)))
			p.tell(p.lane.shut, p.lane.sign(p.pins(2)))
			p.lies.Add(1)
		})
	}
}

// atDesk asks how far each victim has got, and pins its next two versions.
func (p *pin) atDesk(int) (messages []wire.Message) {
	for i, name := range p.names {
		messages = append(messages, &wire.Peek{ID: uint64(i), Name: record.HashName(name)})
	}
	return append(messages, submit(append(p.pins(1), p.pins(2)...)...)...)
}

// pins returns a bad record for each victim, so many versions ahead.
func (p *pin) pins(ahead uint64) (records []*record.Record) {
	for i, name := range p.names {
		records = append(records, p.light(name, max(1, p.versions[i].Load())+ahead, rand.N(1<<20)))
	}
	return records
}

// learn takes an honest operator's word for a victim's version.
func (p *pin) learn(m wire.Message) {
	if answer, ok := m.(*wire.Answer); ok && answer.ID < uint64(len(p.names)) && len(answer.Items) == 1 {
		version := &p.versions[answer.ID]
		version.Store(max(version.Load(), answer.Items[0].Version()))
	}
}
