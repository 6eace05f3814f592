package gang

import (
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Seats that let certificates wait for a slow operator have their windows narrowed. These moves are the gang's answers.
// Each repeats the honest operators' endorsements, which leaves no evidence.

// abet endorses everything at once. The gang keeps its windows, and the slow operator falls behind until it has to leap.
func abet(p *player) {
	p.endorseWith(1, func(cert.Entry) (roster.Set, time.Duration) { return p.Honest(), 0 })
}

// pander endorses winners only to the holders of the gang's junk, so that those see no claim wait. It endorses no checkpoint.
func pander(p *player) {
	p.endorseWith(1, func(e cert.Entry) (roster.Set, time.Duration) {
		if e.Kind == cert.KindCheckpoint {
			return 0, 0
		}
		return p.holders(), 0
	})
}

// skimp endorses as late as a seat can and still keep its window.
func skimp(p *player) {
	p.endorseWith(p.roster().Size().Quorum()-1, func(cert.Entry) (roster.Set, time.Duration) {
		return p.Honest(), core.Window - core.FetchAfter
	})
}

// frame has all but the last member endorse with the holders of the gang's junk. The last then poses as a slow operator, so
// that the certificate lacks the honest seats which are still fetching that junk.
func frame(p *player) {
	var wait time.Duration
	if p.cfg.Place == p.cfg.Members-1 {
		wait = core.FetchAfter * 5 / 4
	}
	p.endorseWith(p.needed(), func(cert.Entry) (roster.Set, time.Duration) { return p.Honest(), wait })
}

// endorseWith has the member endorse a list of winners or a checkpoint once so many honest operators have. The plan says to
// whom, and how much later.
func (p *player) endorseWith(count int, plan func(cert.Entry) (to roster.Set, wait time.Duration)) {
	var mu sync.Mutex
	endorsers := map[cert.Entry]roster.Set{}
	completes := func(e cert.Entry, seat int) bool {
		mu.Lock()
		defer mu.Unlock()
		before := endorsers[e]
		if before == 0 {
			time.AfterFunc(core.Places, func() {
				mu.Lock()
				defer mu.Unlock()
				delete(endorsers, e)
			})
		}
		endorsers[e] = before.With(seat)
		return before.Len() == count-1 && !before.Has(seat)
	}
	p.Learn(liar.Trick{In: func(c *liar.Conn, m wire.Message) wire.Message {
		b, ok := m.(*wire.Batch)
		if !ok || !c.Among(p.Honest()) {
			return m
		}
		for _, e := range b.Entries {
			if (e.Kind == cert.KindWinners || e.Kind == cert.KindCheckpoint) && completes(e, b.Header.Seat) {
				to, wait := plan(e)
				p.lies.Add(1)
				time.AfterFunc(wait, func() { p.Tell(to, p.Say(b.Header, e)) })
			}
		}
		return m
	}})
}
