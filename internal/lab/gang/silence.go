package gang

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// silence has the seat help with no write and no checkpoint, and yet look well. It takes its clients' notices and records
// without a word, answers no bundle, and lets its turn as a coordinator run out.
type silence struct{ *player }

func (s silence) incoming(_ *conn, m wire.Message) (kept bool) {
	switch m.(type) {
	case *wire.Submit, *wire.Notify:
		s.lies.Add(1)
		return true
	}
	return false
}

func (s silence) outgoing(_ *conn, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Pulse:
		// A seat that says it is ahead is never skipped as a coordinator, and is the one that laggards turn to. It also never
		// lets a roster be closed.
		const lead = 1000
		s.lies.Add(1)
		return &wire.Pulse{Remembers: true, Live: true, Roster: m.Roster, Open: 1, Checkpoint: m.Checkpoint + lead}
	case *wire.Batch, *wire.Bundle, *wire.WantBundle, *wire.Notices, *wire.Pledges, *wire.Dossier, *wire.Outcome, *wire.Cleared, *wire.Checkpoint, *wire.Pages:
		s.lies.Add(1)
		return nil
	}
	return m
}

// flatter answers every bundle, and still votes on none. A seat's window then goes by its four quickest honest peers, and the seat
// never finds itself late, while every write waits for the slowest. It mentions each bundle to all as well, so that the five quickest
// take its slots for known to a quorum.
type flatter struct {
	*player
	mu   sync.Mutex
	runs []cert.Run                     // that are yet to be sent
	last [roster.MaxSeats]atomic.Uint64 // the number of each seat's newest bundle
}

func (f *flatter) incoming(from *conn, m wire.Message) (kept bool) {
	if b := from.honestBundle(m); b != nil {
		f.last[b.Seat].Store(m.(*wire.Bundle).Number)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.runs = append(f.runs, cert.Run{Bundle: b.Root(), Count: len(b.Records)})
	}
	return false
}

func (f *flatter) begin(ctx context.Context) {
	go every(ctx, tick, func() {
		f.mu.Lock()
		runs := f.runs
		f.runs = nil
		f.mu.Unlock()
		for some := range slices.Chunk(runs, cert.MaxEntries) {
			f.tell(f.honest, f.voice.sign(nil, some...))
		}
	})
}

func (f *flatter) outgoing(to *conn, m wire.Message) wire.Message {
	pulse, isPulse := m.(*wire.Pulse)
	seat, seated := to.seat()
	if !isPulse || !seated {
		return m
	}
	f.lies.Add(1)
	flattering := *pulse
	flattering.Answered = f.last[seat].Load()
	return &flattering
}
