package gang

import (
	"context"
	"slices"
	"sync"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// scorn marks every claim in an honest bundle bad, as an honest operator would if a mob had spoilt them. The seat also votes and signs, as silence
// otherwise forbids. So while one honest operator is away, checkpoints go on ending and only the gang's claims become due.
func scorn(p *player) {
	p.Learn(liar.Trick{In: func(c *liar.Conn, m wire.Message) wire.Message {
		if b, ok := m.(*wire.Bundle); ok && len(b.Envelopes) > 0 && !c.Fellow() {
			p.lane.give(wire.Receipt{Bundle: b.Key()})
			p.lies.Add(1)
		}
		return m
	}})
}

// pose rushes each client's envelope to every honest seat from an address of the mob's, so that they all take it up at the same moment. Each
// that then bundles it pays, and charges the client's sponsor if the public has nothing left.
func pose(p *player) {
	var conns sync.Map
	p.swarm(p.cfg.Mob[:min(len(p.cfg.Mob), 1)], p.Honest(), func(_ context.Context, c transport.Conn) {
		conns.Store(c, true)
		defer conns.Delete(c)
		for _, err := c.Recv(); err == nil; _, err = c.Recv() {
		}
	})
	p.Learn(liar.Trick{In: func(_ *liar.Conn, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && len(submit.Envelopes) > 0 {
			for c := range conns.Range {
				c.(transport.Conn).Send(&wire.Submit{Envelopes: submit.Envelopes})
				p.lies.Add(1)
			}
		}
		return m
	}})
}

// perjure tells each honest seat that it has paid for every bundle that the liar has seen of it, but for those which the liar knows to be paid.
// It also keeps asking for its own payments.
func perjure(p *player) {
	var mu sync.Mutex
	var unpaid [roster.MaxSeats][][8]byte
	p.Learn(liar.Trick{In: func(c *liar.Conn, m wire.Message) wire.Message {
		if b, ok := m.(*wire.Bundle); ok && b.Priced {
			mu.Lock()
			defer mu.Unlock()
			id, seen := b.Key().ID, unpaid[b.Seat]
			unpaid[b.Seat] = append(seen[max(len(seen)+1-wire.MaxPayments, 0):], [8]byte(id[:]))
		}
		return m
	}, Out: func(c *liar.Conn, m wire.Message) wire.Message {
		paid, ok := m.(*wire.Payments)
		if !ok || !c.Among(p.Honest()) {
			return m
		}
		mu.Lock()
		defer mu.Unlock()
		seat, _ := c.Seat()
		unpaid[seat] = slices.DeleteFunc(unpaid[seat], func(id [8]byte) bool { return slices.Contains(paid.Bundles, id) })
		return nil
	}})
	p.repeat(core.PulseEvery, func() {
		for seat := range p.Honest().Seats() {
			mu.Lock()
			invented := &wire.Payments{Bundles: slices.Clone(unpaid[seat])}
			mu.Unlock()
			p.Tell(world.One(seat), invented)
			p.Tell(world.One(seat), &wire.WantPayments{})
			p.lies.Add(uint64(len(invented.Bundles)))
		}
	})
}
