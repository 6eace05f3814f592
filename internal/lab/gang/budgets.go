package gang

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// These moves spend the whole of a seat's budgets at the targets, on whatever costs those the most for the price.

const (
	// grindVariants is how many records a seat may bring to one slot.
	grindVariants = 4
	// grindBatches in each tick are more than an operator will read of one peer.
	grindBatches = 10
	// ghostRuns in each tick keep an operator waiting for as many bundles as it will for one peer.
	ghostRuns = 150
)

// grind takes the one goroutine that runs a target's node. The gang fills some slots with records whose predecessors do not
// exist, which can be neither checked nor refused. Then each seat votes in them over and over, in full batches of runs that take
// a few kilobytes. Each run is in a later round than the last, so that none can be passed over as old news. The seat also runs
// on bundles that do not exist.
type grind struct{ *player }

func (g grind) begin(ctx context.Context) {
	for seat := range g.targets().Seats() {
		stone := &millstone{player: g.player}
		g.launch(ctx, stream{from: g.seat(), to: seat, volley: stone.turn})
	}
}

// millstoneLife is how long the gang keeps to the same slots, which is less than it takes to use up their rounds.
const millstoneLife = 100 * time.Second

type millstone struct {
	*player
	made    time.Time
	bundles []*wire.Bundle
	round   uint32
}

func (s *millstone) turn(ticks int) []wire.Message {
	if ticks == 0 { // the roster may have changed
		s.dress()
	}
	ghosts := make([]cert.Run, ghostRuns)
	for i := range ghosts {
		ghosts[i] = cert.Run{Bundle: nonsense(), Count: 1, Selected: cert.Selection{1}}
	}
	// A bundle is let go after some seconds, and costs nothing to send again before then.
	messages := []wire.Message{s.bundles[ticks%len(s.bundles)], s.voice.sign(nil, ghosts...)}
	run := runOn(s.bundles[0].Bundle, 0)
	for range grindBatches {
		runs := slices.Repeat([]cert.Run{run}, cert.MaxEntries/cert.MaxBundle)
		for i := range runs {
			s.round++
			runs[i].Round = s.round
		}
		messages = append(messages, s.voice.sign(nil, runs...))
	}
	return messages
}

// dress signs the bundles. All the members turn to the same new slots at the same time.
func (s *millstone) dress() {
	if made := time.Now().Truncate(millstoneLife); !made.Equal(s.made) {
		s.made, s.round = made, 0
	}
	names := s.sharedNames(fmt.Sprint("grind-", s.made.Unix()), cert.MaxBundle)
	s.bundles = nil
	for variant := range grindVariants {
		records := make([]*record.Record, len(names))
		for i, name := range names {
			records[i] = s.light(name, 2, grindVariants*s.cfg.Seat+variant)
		}
		s.bundles = append(s.bundles, s.lane.sign(records))
	}
}

// hoard fills the seat's lane at the targets with valid claims that the other operators cannot have. A target checks each, stores
// it and votes, and cannot let it go until it is certified. So it has to bundle them all again, out of its own budget.
type hoard struct{ *player }

func (h hoard) begin(ctx context.Context) {
	h.spendOnClaims(ctx, "hoard", func(b *wire.Bundle) { h.tell(h.targets(), b) })
}

// spendOnClaims makes as many bundles of valid claims as the seat's budget allows, until ctx ends.
func (p *player) spendOnClaims(ctx context.Context, prefix string, send func(*wire.Bundle)) {
	go every(ctx, packEvery, func() {
		for p.lane.hasRoom() && ctx.Err() == nil {
			send(p.lane.pack(p.newClaims(prefix, cert.MaxBundle)))
			p.lies.Add(cert.MaxBundle)
		}
	})
}

// abet is hoard, with the whole gang's votes for each claim. Those too go to the targets alone, who then count five voters.
type abet struct{ *player }

func (a abet) begin(ctx context.Context) {
	a.spendOnClaims(ctx, "abet", func(b *wire.Bundle) {
		a.tell(a.targets()|a.fellows(), b)
		a.second(b)
	})
}

func (a abet) incoming(from *conn, m wire.Message) (kept bool) {
	b, ok := m.(*wire.Bundle)
	if !ok || !from.fellow() || !strings.HasPrefix(b.Records[0].Name, "abet-") {
		return false
	}
	a.second(b)
	return true
}

func (a abet) second(b *wire.Bundle) { a.tell(a.targets(), a.voice.sign(nil, runOn(b.Bundle, 0))) }

// glut breaks no rule: it sends every honest operator all the valid claims that the seat's budget allows.
type glut struct{ *player }

func (g glut) begin(ctx context.Context) {
	g.spendOnClaims(ctx, "glut", func(b *wire.Bundle) { g.tell(g.honest, b) })
}

// feud is glut with two claims of each name, in slots where the seat ranks first. Each half of the honest is sent one, with the
// seat's credential for it, so every name is a race whose round 1 is split too.
type feud struct{ *player }

func (f feud) begin(ctx context.Context) {
	halves := f.halves()
	go every(ctx, packEvery, func() {
		for f.lane.hasRoom() && ctx.Err() == nil {
			var sides [2][]*record.Record
			for len(sides[0]) < cert.MaxBundle {
				name := f.newName("feud")
				if agree.Ranking(record.Slot{Name: record.HashName(name), Version: 1}, f.verifier.Size())[0] == f.cfg.Seat {
					sides[0], sides[1] = append(sides[0], f.claim(name)), append(sides[1], f.claimWith(name, []byte{1}))
				}
			}
			for side, half := range halves {
				b := f.lane.pack(sides[side])
				f.tell(half, b)
				f.tell(half, f.voice.signAside(nil, runOn(b.Bundle, 0)))
			}
			f.lies.Add(cert.MaxBundle)
		}
	})
}

// herald gives the targets notices of nothing, which they may not evict: from the seat, and through their own desks, which pass
// them on to everyone.
type herald struct{ *player }

func (h herald) begin(ctx context.Context) {
	rate := lanes.NoticeRate(h.rules()).PerSecond
	if h.seated() {
		go every(ctx, tick, func() {
			m := &wire.Notices{Notices: make([]wire.ShortNotice, min(perTick(rate, 1), wire.MaxNotices))} // they are kept longer than flags
			for i := range m.Notices {
				m.Notices[i] = wire.Shorten(nonsense())
			}
			h.tell(h.targets(), m)
			h.lies.Add(1)
		})
	}
	for seat := range h.targets().Seats() {
		for _, from := range h.strangers() {
			count := min(h.shareOf(rate), wire.MaxSubmit)
			h.launch(ctx, stream{from: from, to: seat, volley: func(int) []wire.Message {
				m := &wire.Notify{Notices: make([]record.Digest, count)}
				for i := range m.Notices {
					m.Notices[i] = nonsense()
				}
				return []wire.Message{m}
			}})
		}
	}
}
