package gang

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

const (
	// tick is how often each of the mob's addresses sends a volley.
	tick = 100 * time.Millisecond
	// stay is how long an address keeps one connection. It bounds what can queue on the mob's own side for an operator
	// that reads slowly.
	stay = 5 * time.Second
)

// forgers returns the half of the mob that sends bad signatures, and strangers the half that stays in good standing.
func (m *Member) forgers() []transport.DialFunc   { return m.cfg.Mob[:(len(m.cfg.Mob)+1)/2] }
func (m *Member) strangers() []transport.DialFunc { return m.cfg.Mob[len(m.cfg.Mob)/2:] }

// perTick returns how many messages one address sends in a tick, if it shares a rate with the same addresses of every
// member.
func (m *Member) perTick(perSecond float64, addresses []transport.DialFunc) int {
	return 1 + int(perSecond/float64(max(len(addresses), 1)*m.cfg.Members)*tick.Seconds())
}

// scaled returns what becomes of an amount under Config.Floods. It rounds up, so that no move is left out.
func (m *Member) scaled(amount int) int {
	return int(math.Ceil(float64(amount) * cmp.Or(m.cfg.Floods, 1)))
}

// swarm has each of some addresses connect to each of some seats, at a relay if it has any, again and again, and use every connection as visit says.
func (p *player) swarm(addresses []transport.DialFunc, seats roster.Set, visit func(context.Context, transport.Conn)) {
	for seat := range seats.Seats() {
		for number, from := range addresses {
			dial := func(ctx context.Context) (transport.Conn, error) {
				o := p.roster().Operators[seat]
				dialer := transport.Dialer{Registry: p.Verifier().ID(), TCP: from}
				if len(o.Relays) > 0 { // The operator itself would take next to nothing from strangers.
					return dialer.DialSeat(ctx, o.Relays[(number+p.cfg.Place)%len(o.Relays)], p.cfg.Shard, o.Key)
				}
				return dialer.Dial(ctx, o.Addrs[p.cfg.Shard], p.cfg.Shard, o.Key)
			}
			p.tasks = append(p.tasks, func(ctx context.Context) {
				transport.Redial(ctx, dial, func(c transport.Conn) { visit(ctx, c) })
			})
		}
	}
}

// volleys returns a visit that sends a message every tick, and reads nothing, so that the replies pile up at the operator.
func (p *player) volleys(next func() wire.Message) func(context.Context, transport.Conn) {
	return func(ctx context.Context, c transport.Conn) {
		ctx, leave := context.WithTimeout(ctx, stay)
		defer leave()
		every(ctx, tick, func() {
			c.Send(next())
			p.lies.Add(1)
		})
	}
}

// squat holds nearly all the connections to the targets that an address may have.
func squat(p *player) {
	const forOtherMoves = 6
	p.swarm(slices.Repeat(p.cfg.Mob, p.scaled(admit.Default().ConnectionsPerSource-forOtherMoves)), p.targets(), func(_ context.Context, c transport.Conn) {
		p.lies.Add(1)
		for _, err := c.Recv(); err == nil; _, err = c.Recv() {
		}
	})
}

// land offers every honest seat a little more than its lane carries, in valid claims of names that nobody wants. Each
// takes room, and every operator must open, verify and keep it. Spoilt envelopes would cost the mob less to make, but
// it is fined for those.
func land(p *player) {
	perSecond := min(1.1*float64(p.roster().Rules.ClaimBytes)/seal.SignatureCost, 0.95*admit.Default().Claims*float64(len(p.strangers())*p.cfg.Members))
	count := min(p.perTick(perSecond, p.strangers()), wire.MaxSubmit)
	p.swarm(p.strangers(), p.Honest(), p.volleys(func() wire.Message {
		m := &wire.Submit{Patient: true}
		for range count {
			name, _ := p.newName()
			m.Envelopes = append(m.Envelopes, p.sealer().Seal(p.Rival(name, 1, record.Digest{})))
		}
		return m
	}))
}

// jam keeps every honest admission controller checking forged updates of the victims' names, so that the owners' true
// updates wait behind those. A forger hands over many at once, before the first is found out, and then stays away until
// its fines are forgotten.
func jam(p *player) {
	const forgottenAfter = 3200 * time.Millisecond
	forgeries, victims := p.scaled(400), p.victims()
	if len(victims) == 0 {
		return
	}
	var turn atomic.Uint64
	p.swarm(p.forgers(), p.Honest(), func(ctx context.Context, c transport.Conn) {
		c.Send(&wire.Peek{Name: record.HashName(victims[turn.Add(1)%uint64(len(victims))])})
		reply, _ := c.Recv()
		if a, ok := reply.(*wire.Answer); ok && len(a.Items) > 0 && a.Items[0].Record != nil {
			m, next := new(wire.Submit), a.Items[0].Record.Next()
			for range forgeries {
				next.Data = binary.AppendUvarint(nil, p.serial.Add(1))
				m.Updates = append(m.Updates, forgery(next).Bytes())
			}
			c.Send(m)
			p.lies.Add(uint64(forgeries))
			sleep(ctx, time.Second)
		}
		c.Close()
		sleep(ctx, forgottenAfter)
	})
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// watch spends each address's budget of lookups on the targets' admission controllers. The forgers watch slots that will never be decided, which
// fills the admission controller's places. The strangers watch one that is in the ledger, and each time have it read and proved.
func watch(p *player) {
	p.swarm(p.forgers(), p.targets(), p.volleys(func() wire.Message {
		m := &wire.Watch{Slots: slices.Repeat([]record.Slot{{Version: 1}}, p.scaled(wire.MaxSubmit))}
		for i := 0; i < len(m.Slots); i += 4 { // The rest are all one slot, for which the admission controller then keeps a long list.
			rand.Read(m.Slots[i].Name[:])
		}
		return m
	}))
	if victims := p.victims(); len(victims) > 0 {
		settled := &wire.Watch{Slots: slices.Repeat([]record.Slot{{Name: record.HashName(victims[0]), Version: 1}}, p.scaled(wire.MaxSubmit))}
		p.swarm(p.strangers(), p.targets(), p.volleys(func() wire.Message { return settled }))
	}
}

// ask takes all the room for lookups at the targets' mirrors, which put each name to every operator.
func ask(p *player) {
	const perSecond = 300_000 // somewhat more than a mirror can have under way across the world
	m := new(wire.Ask)
	for range p.scaled(min(p.perTick(perSecond, p.cfg.Mob), cert.MaxQuestion)) {
		name, _ := p.newName()
		m.Names = append(m.Names, record.HashName(name))
	}
	p.swarm(p.cfg.Mob, p.targets(), p.volleys(func() wire.Message { return m }))
}
