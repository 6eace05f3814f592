package gang

import "github.com/ark-registry/ark/internal/net/wire"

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
