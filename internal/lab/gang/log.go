package gang

import (
	"crypto/rand"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
)

// dally has a leader hold back each block for as long as leaves one honest operator content.
func dally(p *player) {
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		proposal, ok := m.(*wire.Proposal)
		if !ok || c.Fellow() {
			return m
		}
		p.lies.Add(1)
		c.Later(p.Leeway(proposal.Block), m)
		return nil
	}})
}

// shun has a leader show its blocks to no more honest operators than it needs. The others complain in vain, and must ask their
// peers for each block once it has been decided. No certificate can be made without them.
func shun(p *player) {
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Proposal); ok && c.Among(p.Honest()&^p.favoured(p.needed())) {
			p.lies.Add(1)
			return nil
		}
		return m
	}})
}

// outpace has a leader hold back the reports of two honest operators. Nobody else's claim is due without one of those, whereas
// the gang's bundles have its own receipts. A leader that dallies has no time left for this.
func outpace(p *player) {
	if Plays(p.cfg.Behaviours, "dally") {
		return
	}
	p.Learn(liar.Trick{In: func(_ *liar.Conn, m wire.Message) wire.Message {
		reports, ok := m.(*wire.Reports)
		if !ok || !p.leads() {
			return m
		}
		rest, slowed := new(wire.Reports), p.favoured(2)
		for _, r := range reports.Reports {
			if slowed.Has(r.Seat()) {
				p.lies.Add(1)
				p.Postpone(r, core.Patience/2)
			} else {
				rest.Reports = append(rest.Reports, r)
			}
		}
		return rest
	}})
}

// litter fills the seat's reports, up to the rate at which they are heard, with receipts for bundles that do not exist. The leader
// must send each to all, and each opens a tally, which is part of every checkpoint's state until it lapses.
func litter(p *player) {
	var pace world.Pace
	began := time.Now()
	p.Learn(liar.Trick{Retell: func(receipts []wire.Receipt) []wire.Receipt { // Reports are retold one at a time.
		now := time.Second + time.Since(began)
		spend := func(bytes int) { pace.Spend(now, world.TimeFor(bytes, core.ReportBytes)) }
		spend((&wire.Report{Receipts: receipts}).Size())
		each := (&wire.Report{Receipts: make([]wire.Receipt, 1)}).Size() - new(wire.Report).Size()
		for len(receipts) < wire.MaxReceipts && pace.Next(core.FetchAfter/2) <= now {
			r := wire.Receipt{Bundle: wire.BundleKey{Seat: int(p.lies.Add(1) % uint64(p.roster().Size())), Count: wire.MaxBundle}}
			rand.Read(r.Bundle.ID[:])
			r.Good.Add(0) // A selection of some items has the longest encoding.
			receipts = append(receipts, r)
			spend(each * core.ReportBytes / p.scaled(core.ReportBytes))
		}
		return receipts
	}})
}

// bypass keeps the seat's reports from an honest leader. Every other operator must then relay them, and has that much less patience
// left. It takes only five honest complaints to depose a leader.
func bypass(p *player) {
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Reports); ok && p.Leader() >= 0 && c.Among(p.Honest()&world.One(p.Leader())) {
			p.lies.Add(1)
			return nil
		}
		return m
	}})
}

// nag has the seat claim, in every pulse, to have missed all that its peers have said lately, so that they say it again.
func nag(p *player) {
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		pulse, ok := m.(*wire.Pulse)
		if !ok || c.Fellow() {
			return m
		}
		p.lies.Add(1)
		needy := *pulse
		needy.Missed, needy.Settled = needy.Missed+needy.Serial, 0
		return &needy
	}})
}

// churn has the members take turns to say that they have lost their memory, as often as the rules allow. Each request ends an
// epoch, and whatever is not decided by then has to be bundled again.
func churn(p *player) {
	var mu sync.Mutex
	var request *wire.Rejoin
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		pulse, ok := m.(*wire.Pulse)
		turn := uint64(max(p.roster().Rules.RejoinCheckpoints/p.cfg.Members, 1))
		if !ok || !pulse.Live || c.Fellow() || int(pulse.Checkpoint/turn)%p.cfg.Members != p.cfg.Place {
			return m
		}
		mu.Lock()
		defer mu.Unlock()
		if request == nil || request.Epoch != pulse.Epoch {
			p.lies.Add(1)
			request = &wire.Rejoin{Epoch: pulse.Epoch, Seat: p.cfg.Seat}
			rand.Read(request.Nonce[:])
			request.Signature = p.cfg.Key.Sign(request.Message(p.Verifier().ID(), p.cfg.Shard))
		}
		forgetful := *pulse
		forgetful.Rejoin = request
		return &forgetful
	}})
}
