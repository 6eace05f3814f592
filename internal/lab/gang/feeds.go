package gang

import (
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
)

// loiter has the gang's last member pose as a slow peer that a quorum needs, so that the honest seats wait for their
// feeds to it. It acknowledges no bundle, and learns of each from its seat's own receipt. Its receipts mark nothing
// good. They are prompt for a part of the time, or the seats would take it to be far away.
func loiter(p *player) {
	if p.cfg.Place != p.cfg.Members-1 {
		return
	}
	const period, promptFor = 10 * time.Second, time.Second
	began := sync.OnceValue(time.Now)
	p.Learn(liar.Trick{In: func(c *liar.Conn, m wire.Message) wire.Message {
		reports, ok := m.(*wire.Reports)
		if !ok || !c.Among(p.Honest()) {
			return m
		}
		late := core.QueueAim
		if time.Since(began())%period < promptFor {
			late = 0
		}
		seat, _ := c.Seat()
		for _, r := range reports.Reports {
			for _, receipt := range r.Receipts {
				if r.Seat() == seat && receipt.Bundle.Seat == seat {
					p.lies.Add(1)
					time.AfterFunc(late, func() { p.lane.give(wire.Receipt{Bundle: receipt.Bundle}) })
				}
			}
		}
		return m
	}, Out: func(c *liar.Conn, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Got); ok && !c.Fellow() {
			return nil
		}
		return m
	}})
}

// grumble has the seat say that every peer's link is jammed. An operator asks such a seat first for a copy of its bundles.
func grumble(p *player) {
	p.falsifyHeartbeats(func(h *wire.Heartbeat) { h.Jammed = p.others() })
}

// falsifyHeartbeats has the seat send all but its fellows an altered copy of each heartbeat.
func (p *player) falsifyHeartbeats(alter func(*wire.Heartbeat)) {
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		heartbeat, ok := m.(*wire.Heartbeat)
		if !ok || c.Fellow() {
			return m
		}
		p.lies.Add(1)
		posed := *heartbeat
		alter(&posed)
		return &posed
	}})
}
