package gang

import (
	"context"
	"slices"

	"github.com/ark-registry/ark/cert"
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
// a few kilobytes. It also runs on bundles that do not exist.
type grind struct{ *player }

func (g grind) begin(ctx context.Context) {
	for seat := range g.targets().Seats() {
		g.launch(ctx, stream{from: g.seat(), to: seat, volley: g.millstone()})
	}
}

func (g grind) millstone() func(int) []wire.Message {
	var bundles []wire.Message
	var batch wire.Message
	return func(ticks int) []wire.Message {
		if ticks == 0 { // the roster may have changed
			bundles, batch = g.prepare()
		}
		ghosts := make([]cert.Run, ghostRuns)
		for i := range ghosts {
			ghosts[i] = cert.Run{Bundle: nonsense(), Count: 1, Selected: cert.Selection{1}}
		}
		// A bundle is let go after some seconds, and costs nothing to send again before then.
		messages := []wire.Message{bundles[ticks%len(bundles)], g.voice.sign(nil, ghosts...)}
		return append(messages, slices.Repeat([]wire.Message{batch}, grindBatches)...)
	}
}

func (g grind) prepare() (bundles []wire.Message, batch wire.Message) {
	names := g.sharedNames("grind", cert.MaxBundle)
	for variant := range grindVariants {
		records := make([]*record.Record, len(names))
		for i, name := range names {
			records[i] = g.light(name, 2, grindVariants*g.cfg.Seat+variant)
		}
		bundles = append(bundles, g.lane.sign(records))
	}
	run := runOn(bundles[0].(*wire.Bundle).Bundle, 1)
	return bundles, g.voice.sign(nil, slices.Repeat([]cert.Run{run}, cert.MaxEntries/cert.MaxBundle)...)
}

// hoard fills the seat's lane at the targets with valid claims that the other operators cannot have. A target checks each, stores
// it and votes, and cannot let it go until it is certified. So it has to bundle them all again, out of its own budget.
type hoard struct{ *player }

func (h hoard) begin(ctx context.Context) {
	go every(ctx, packEvery, func() {
		for h.lane.hasRoom() && ctx.Err() == nil {
			h.tell(h.targets(), h.lane.pack(h.newClaims("hoard", cert.MaxBundle)))
			h.lies.Add(cert.MaxBundle)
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
