package gang

import (
	"context"
	"slices"
	"sync"

	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// scorn marks every claim in an honest bundle bad, as an honest operator would if a mob had spoilt them. The seat also
// votes and signs, unlike under silence. So while one honest operator is away, checkpoints go on ending, and only the
// gang's claims become due.
func scorn(p *player) {
	p.Learn(liar.Trick{In: func(c *liar.Conn, m wire.Message) wire.Message {
		if b, ok := m.(*wire.Bundle); ok && len(b.Envelopes) > 0 && !c.Fellow() {
			p.lane.give(wire.Receipt{Bundle: b.Key()})
			p.lies.Add(1)
		}
		return m
	}})
}

// pose sends each client's envelope at once to every honest seat, from an address of the mob's, so that they all take
// it up at the same moment. Each seat that then bundles it pays for it, and charges the client's sponsor if the public
// has nothing left.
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

// poach copies the envelopes of honest seats' sponsors into the liar's own lane, with their tags.
// It hopes that both entries are billed, or that its own is put on the honest seat's bill. It also brings a claim of its
// own with no tag, and hopes that this is on no statement.
func poach(p *player) {
	sponsored := func(tag wire.Tag) bool { return tag != wire.Tag{} }
	p.Learn(liar.Trick{In: func(c *liar.Conn, m wire.Message) wire.Message {
		if b, ok := m.(*wire.Bundle); ok && !c.Fellow() && slices.ContainsFunc(b.Tags, sponsored) {
			p.publishAs(p.Honest(), &wire.Bundle{Envelopes: b.Envelopes, Tags: b.Tags})
			name, _ := p.newName()
			p.publish(p.Honest(), []seal.Envelope{p.sealer().Seal(p.Rival(name, 1, record.Digest{}))}, nil)
		}
		return m
	}})
}
