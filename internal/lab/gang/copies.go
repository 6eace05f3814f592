package gang

import (
	"time"

	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
)

// beg asks every honest operator for a copy of every honest bundle of claims. A holder cannot tell the member from an operator that
// liars shun, so it spends HelpBytes of its link on each.
func beg(p *player) {
	p.Learn(liar.Trick{In: func(c *liar.Conn, m wire.Message) wire.Message {
		if b, ok := m.(*wire.Bundle); ok && len(b.Envelopes) > 0 && c.Among(p.Honest()) {
			p.lies.Add(1)
			time.AfterFunc(core.FetchAfter, func() { p.Tell(p.Honest().Without(b.Seat), &wire.WantBundle{Key: b.Key()}) })
		}
		return m
	}})
}

// tarry makes the honest operators who must fetch the gang's bundles as late as it can. While the gang leads, they see its receipts
// first in a block. The member answers each request just before another holder would be asked, so that it never counts as
// having failed.
func tarry(p *player) {
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		if !c.Among(p.Honest()) {
			return m
		}
		switch m := m.(type) {
		case *wire.Reports:
			if p.gangLeads() { // It is not dropped, or none of the seat's later reports could be heard.
				c.Later(core.FetchAfter, m)
				return nil
			}
		case *wire.Copy:
			p.lies.Add(1)
			c.Later(core.FetchAfter*3/4, p.lane.restore(m))
			return nil
		}
		return m
	}})
}
