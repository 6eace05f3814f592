package gang

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// shareOf returns how much each of the gang's strangers sends in a tick, for all together to offer a little more than a rate. None
// goes beyond what an operator allows one address.
func (m *Member) shareOf(perSecond float64) int {
	return min(perTick(1.1*perSecond, len(m.strangers())*m.cfg.Members), perTick(0.95*admit.Default().Claims, 1))
}

// The streams of one address keep this many of its connections.
const workingConnections = 6

// squat holds all the connections to the targets that an address may have, and comes back whenever one is closed.
type squat struct{ *player }

func (s squat) begin(ctx context.Context) {
	for seat := range s.targets().Seats() {
		for _, from := range s.mob() {
			dial := func(ctx context.Context) (transport.Conn, error) { return s.dial(ctx, from, seat) }
			for range admit.Default().ConnectionsPerSource - workingConnections {
				go transport.Redial(ctx, dial, func(c transport.Conn) {
					s.lies.Add(1)
					s.listen(c, func(wire.Message) {})
				})
			}
		}
	}
}

// land fills every honest seat's budget and window with valid claims, and reads none of the certificates.
type land struct{ *player }

func (l land) begin(ctx context.Context) {
	claimsPerSecond := float64(l.rules().ClaimBytes) / float64(lanes.Cost(l.claim(l.newName("land"))))
	for seat := range l.honest.Seats() {
		for _, from := range l.strangers() {
			count := l.shareOf(claimsPerSecond)
			l.launch(ctx, stream{from: from, to: seat, volley: func(int) []wire.Message { return submit(l.newClaims("land", count)...) }})
		}
	}
}

// bank fills every honest seat's budget with a few large claims that have the lead. The gang's seats pass their notices on, so no
// desk can refuse those, and what a desk refuses instead is everyone else's.
type bank struct{ *player }

func (b bank) begin(ctx context.Context) {
	data := make([]byte, 4000)
	count := b.shareOf(1.5 * float64(b.rules().ClaimBytes) / float64(lanes.Cost(b.claimWith(b.newName("bank"), data))))
	for seat := range b.honest.Seats() {
		for _, from := range b.strangers() {
			var ripening [][]*record.Record // one list for each tick, the oldest first
			b.launch(ctx, stream{from: from, to: seat, volley: func(int) []wire.Message {
				claims, m := make([]*record.Record, count), new(wire.Notices)
				for i := range claims {
					claims[i] = b.claimWith(b.newName("bank"), data)
					m.Notices = append(m.Notices, wire.Shorten(claims[i].Notice()))
				}
				b.tell(b.honest, m)
				ripening = append(ripening, claims)
				if time.Duration(len(ripening))*tick <= b.rules().Notice() {
					return nil
				}
				claims, ripening = ripening[0], ripening[1:]
				return submit(claims...)
			}})
		}
	}
}

const (
	// jamRecords fill a desk's check for longer than it takes the next forger to come.
	jamRecords = 400
	// forgottenAfter is a little longer than an operator remembers an address that has no connection, and its fines.
	forgottenAfter = 3200 * time.Millisecond
)

// jam keeps every honest desk checking forgeries, behind which its clients' records wait. A forger hands over many at once,
// before the first is found out, and then stays away until its fines are forgotten.
type jam struct{ *player }

func (j jam) begin(ctx context.Context) {
	forgeries := sync.OnceValue(func() []wire.Message {
		records := make([]*record.Record, jamRecords)
		for i := range records {
			records[i] = j.heavy(j.newName("jam"))
		}
		return submit(records...)
	})
	volley := func(ticks int) []wire.Message {
		if ticks > 0 {
			return nil
		}
		return forgeries()
	}
	for seat := range j.honest.Seats() {
		for _, from := range j.forgers() {
			j.launch(ctx, stream{from: from, to: seat, volley: volley, stay: 1500 * time.Millisecond, rest: forgottenAfter})
		}
	}
}

// watch spends each address's budget of lookups on the targets' desks. The forgers watch slots that will never be decided, some
// new and some again, which fills the desk's holdings and its timers. The strangers watch one that is in the ledger, and each
// time have it read and proved.
type watch struct{ *player }

func (w watch) begin(ctx context.Context) {
	undecided := func(int) []wire.Message {
		m := &wire.Watch{Slots: make([]record.Slot, wire.MaxSubmit)}
		for i := range m.Slots {
			m.Slots[i].Version = 1
			if i%4 == 0 {
				m.Slots[i].Name = record.NameHash(nonsense())
			} else {
				m.Slots[i].Name[0] = 1
			}
		}
		return []wire.Message{m}
	}
	name := record.RosterName
	if victims := w.victims(); len(victims) > 0 {
		name = victims[0]
	}
	settled := []wire.Message{&wire.Watch{Slots: slices.Repeat([]record.Slot{{Name: record.HashName(name), Version: 1}}, wire.MaxSubmit)}}
	for seat := range w.targets().Seats() {
		for _, from := range w.forgers() {
			w.launch(ctx, stream{from: from, to: seat, volley: undecided})
		}
		for _, from := range w.strangers() {
			w.launch(ctx, stream{from: from, to: seat, volley: func(int) []wire.Message { return settled }})
		}
	}
}

// askedPerSecond is somewhat more than a mirror can have under way across the world.
const askedPerSecond = 300_000

// ask takes all the room for lookups at the targets' mirrors, which put each name to every operator.
type ask struct{ *player }

func (a ask) begin(ctx context.Context) {
	for seat := range a.targets().Seats() {
		for _, from := range a.mob() {
			m := &wire.Ask{}
			for range min(perTick(askedPerSecond, len(a.cfg.Mob)*a.cfg.Members), cert.MaxQuestion) {
				m.Names = append(m.Names, record.HashName(a.newName("ask")))
			}
			a.launch(ctx, stream{from: from, to: seat, volley: func(int) []wire.Message { return []wire.Message{m} }})
		}
	}
}
