package membership

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A liar may sign two batches under one number, and show each to different operators. So every operator tells every peer of
// every header that it sees, in brief. Whichever of two is the later to see its header tells the other, who by then holds the
// one that differs and sends it back. Nothing is left to chance; see journal/steady.md.

// recentHeaders is how many of a seat's headers are kept for comparing. They are some 6 s of a busy operator's.
const recentHeaders = 512

// sightings is what this operator keeps, about one seat, to find two-faced batches.
type sightings struct {
	recent [recentHeaders]sighted        // the seat's headers, by number
	untold []wire.Sighting               // of those that have come since the last pulse
	owed   [roster.MaxSeats]*cert.Header // to the seat, by signer: it has told of another under the same number
}

type sighted struct {
	header *cert.Header
	mark   [16]byte
}

// sight keeps a peer's verified header, or accuses the peer if it has signed another under that number.
func (m *Membership) sight(h *cert.Header) {
	s := &m.peers[h.Seat].sightings
	switch seen := &s.recent[h.Number%recentHeaders]; {
	case seen.header == nil || seen.header.Compare(h) < 0:
		hash := record.Sum(h.Message(m.cfg.Verifier.ID()))
		*seen = sighted{h, [16]byte(hash[:])}
		if len(s.untold) < wire.MaxSightings && !m.Convicted().Has(h.Seat) {
			s.untold = append(s.untold, wire.Sighting{Seat: h.Seat, Incarnation: h.Incarnation(), Number: h.Number, Mark: seen.mark})
		}
	case seen.header.Compare(h) == 0 && seen.header.Signature != h.Signature:
		var e cert.Evidence
		e.A.Header, e.B.Header = seen.header, h
		m.Accuse(&e)
	}
}

// Sightings returns those that have not been returned before. Every peer must be told them.
func (m *Membership) Sightings() (all []wire.Sighting) {
	for seat := range int(m.size) {
		s := &m.peers[seat].sightings
		all = append(all, s.untold...)
		s.untold = s.untold[:0]
	}
	return all
}

// compare notes the headers that belie a peer's sightings. One for each signer is enough to convict, and number 0 never does.
func (m *Membership) compare(seat int, told []wire.Sighting) {
	for _, s := range told {
		seen := &m.peers[s.Seat].sightings.recent[s.Number%recentHeaders]
		if h := seen.header; h != nil && seen.mark != s.Mark && s.Number > 0 && h.Number == s.Number && h.Incarnation() == s.Incarnation {
			m.peers[seat].sightings.owed[s.Seat] = h
		}
	}
}

// rebuttals returns the headers that a peer is owed, and forgets the debt.
func (m *Membership) rebuttals(seat int) []*cert.Header {
	owed := m.peers[seat].sightings.owed
	m.peers[seat].sightings.owed = [roster.MaxSeats]*cert.Header{}
	return slices.DeleteFunc(owed[:], func(h *cert.Header) bool { return h == nil })
}
