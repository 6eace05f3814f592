package gang

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// These moves try to have the followers hold an honest leader to a report that it cannot take, or cannot take as soon.

// honestLeader returns the leader as a set, which is empty unless it is known and honest.
func (m *Member) honestLeader() roster.Set {
	if leader := m.Leader(); leader >= 0 {
		return m.Honest() & world.One(leader)
	}
	return 0
}

// hark shows the followers the birth of an old life, just as one of churn's requests moves the leader past that life. It
// takes turns between the two oldest lives that an operator may keep.
func hark(p *player) {
	var mu sync.Mutex
	var height uint64 // of the block with the last request
	var ended cert.Life
	p.Learn(liar.Trick{In: func(_ *liar.Conn, m wire.Message) wire.Message {
		mu.Lock()
		defer mu.Unlock()
		switch m := m.(type) {
		case *wire.Proposal:
			for _, r := range m.Block.Reports {
				for _, request := range r.Rejoins {
					if request.Seat == p.cfg.Seat && request.Life > ended {
						height, ended = m.Block.Height, request.Life
					}
				}
			}
		case *wire.Batch:
			commits := slices.ContainsFunc(m.Entries, func(e cert.Entry) bool { return e.Kind == cert.KindCommit && e.Number == height })
			if back := 1 + ended/2%2; commits && ended%2 == 0 && ended > back {
				height = 0
				p.lies.Add(1)
				p.Tell(p.Honest()&^p.honestLeader(), p.birth(m.Header.Roster, m.Header.Epoch, ended-back))
			}
		}
		return m
	}})
}

// linger sends an honest leader the seat's reports just before the followers' relays come, so that it never asks for those sooner.
func linger(p *player) {
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Reports); ok && c.Among(p.honestLeader()) {
			p.lies.Add(1)
			c.Later(core.RelayAfter, m)
			return nil
		}
		return m
	}})
}

// boast has the seat say that it has heard all the gang's reports, which five honest operators then make owed.
func boast(p *player) {
	p.falsifyHeartbeats(func(h *wire.Heartbeat) { p.inflate(&h.Heard) })
	p.Learn(liar.Trick{Out: func(c *liar.Conn, m wire.Message) wire.Message {
		progress, ok := m.(*wire.Progress)
		if !ok || c.Fellow() {
			return m
		}
		posed := *progress
		p.inflate(&posed.Heard)
		return &posed
	}})
}

func (m *Member) inflate(heard *[roster.MaxSeats]uint64) {
	for seat := range m.fellows().With(m.cfg.Seat).Seats() {
		heard[seat] = cert.LastLife.Start()
	}
}

// swell shows the followers a long run of empty reports, and an honest leader large rivals of the first few, which use up
// the seat's rate there. Unlike every other move, it convicts the member.
func swell(p *player) {
	const run, large = 400, 8
	var last atomic.Pointer[wire.Report]
	p.Learn(liar.Trick{Out: func(_ *liar.Conn, m wire.Message) wire.Message {
		if reports, ok := m.(*wire.Reports); ok && len(reports.Reports) > 0 && reports.Reports[0].Seat() == p.cfg.Seat {
			last.Store(reports.Reports[0])
		}
		return m
	}})
	var next uint64
	p.repeat(5*time.Second, func() {
		like, leader := last.Load(), p.honestLeader()
		if like == nil || leader == 0 {
			return
		}
		next = max(next, like.Number+1)
		p.lies.Add(run)
		p.Tell(leader, p.run(like.Member.Header, next, run, large))
		p.Tell(p.Honest()&^leader, p.run(like.Member.Header, next, run, 0))
		next += run
	})
}

// run signs so many of the seat's reports. The first few are as large as a report can be, and the rest are empty.
func (m *Member) run(like *cert.Header, first uint64, count, large int) *wire.Reports {
	reports, entries := make([]*wire.Report, count), make([]cert.Entry, count)
	for i := range reports {
		reports[i] = &wire.Report{Number: first + uint64(i)}
		if i < large {
			reports[i].Receipts = slices.Repeat([]wire.Receipt{{Bundle: wire.BundleKey{Count: 1}}}, wire.MaxReceipts)
		}
		entries[i] = reports[i].Entry()
	}
	batch := m.Say(like, entries...)
	for i, r := range reports {
		r.Member = batch.Signed(i).Member
	}
	return &wire.Reports{Reports: reports}
}
