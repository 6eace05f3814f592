package gang

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
)

// silence has the seat look well and help with nothing. It gives receipts for the gang's bundles alone, votes only for
// a leader of the gang's, and joins in every complaint against an honest leader. It sends no shares, endorsements or
// copies. A seat that also plays scorn needs the log to go on, and so does vote and endorse.
func silence(p *player) {
	abets := Plays(p.cfg.Behaviours, "scorn")
	p.Learn(liar.Trick{
		Mute: func(e cert.Entry) bool {
			vote := e.Kind == cert.KindPrepare || e.Kind == cert.KindCommit
			mute := !abets && !(vote && p.gangLeads())
			if mute {
				p.lies.Add(1)
			}
			return mute
		},
		Retell:    func([]wire.Receipt) []wire.Receipt { return p.lane.takeReceipts() },
		Undrained: !abets,
		Restore:   p.lane.restore,
		In: func(c *liar.Conn, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Bundle:
				if c.Fellow() {
					p.lane.back(m)
				}
			case *wire.Heartbeat:
				if seat, _ := c.Seat(); c.Among(p.Honest()) {
					p.lane.wantsWhole[seat].Store(m.Whole.Has(p.cfg.Seat))
				}
			case *wire.Batch:
				complaint := slices.IndexFunc(m.Entries, func(e cert.Entry) bool { return e.Kind == cert.KindComplaint })
				if complaint >= 0 && !abets && !p.gangLeads() && !c.Fellow() {
					p.Tell(p.others(), p.Say(m.Header, m.Entries[complaint]))
				}
			}
			return m
		},
		Out: func(c *liar.Conn, m wire.Message) wire.Message {
			if !c.Among(p.Honest()) {
				return m
			}
			switch m := m.(type) {
			case *wire.Copy: // It is refused at once, so that the seat always seems the best one to ask.
				p.lies.Add(1)
				return &wire.Copy{Key: m.Key}
			case *wire.Shares, *wire.Paths, *wire.Blocks, *wire.Passed, *wire.Checkpoint, *wire.Snapshot:
				p.lies.Add(1)
				return nil
			}
			return m
		},
	})
}
