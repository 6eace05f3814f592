package client

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// roundsKept bounds the endorsements of one operator that a contest holds.
const roundsKept = 4

var rosterName = record.HashName(record.RosterName)

// A contest is a slot that writes of this Client are waiting on, and what the operators have endorsed in it.
type contest struct {
	slot   record.Slot
	writes []*write // never empty
	heard  []endorsement

	askedAt time.Time
	resends int
}

// An endorsement is verified. It has the record's body if the operator sent that along. Both are copies, since
// a part of a message would keep all of it in memory.
type endorsement struct {
	cert.Signed
	body *record.Record
}

func (c *contest) hear(signed *cert.Signed, body *record.Record) {
	e := endorsement{Signed: *signed}
	if body != nil && body.Slot() == c.slot {
		e.body, _ = record.Parse(bytes.Clone(body.Bytes())) // it has been parsed once already
	}
	oldest, held := -1, 0
	for i, h := range c.heard {
		if h.Header.Seat != e.Header.Seat {
			continue
		}
		if held++; oldest < 0 {
			oldest = i
		}
	}
	if held == roundsKept {
		c.heard = slices.Delete(c.heard, oldest, oldest+1)
	}
	if c.heard == nil {
		c.heard = make([]endorsement, 0, roster.MaxSeats)
	}
	c.heard = append(c.heard, e)
}

// certify returns the certified record, if a quorum has said entry and its body is at hand.
func (c *contest) certify(entry *cert.Entry, v *cert.Verifier) *cert.Certified {
	size := v.Size()
	if len(c.heard) < size.Quorum() {
		return nil
	}
	var seats roster.Set
	var headers [roster.MaxSeats]*cert.Header
	var members [roster.MaxSeats]*cert.Member
	for i := range c.heard {
		h := &c.heard[i]
		if seat := h.Header.Seat; h.Entry == *entry && !v.Retired(h.Header) {
			seats, headers[seat], members[seat] = seats.With(seat), h.Header, &h.Member
		}
	}
	if seats = cert.Assemble(size, seats, &headers); seats == 0 {
		return nil
	}
	body := c.body(entry.Digest)
	if body == nil {
		return nil
	}
	certificate := &cert.Quorum{Entry: *entry, Members: make([]cert.Member, 0, seats.Len())}
	for seat := range seats.Seats() {
		certificate.Members = append(certificate.Members, *members[seat])
	}
	return &cert.Certified{Record: body, Certificate: certificate}
}

func (c *contest) body(digest record.Digest) *record.Record {
	for _, w := range c.writes {
		if w.record.Digest() == digest {
			return w.record
		}
	}
	for _, h := range c.heard {
		if h.body != nil && h.body.Digest() == digest {
			return h.body
		}
	}
	return nil
}

// receipt verifies, outside the lock, the endorsements that are still waited for, and settles what they complete.
func (ws *writes) receipt(s *server, m *wire.Receipt) error {
	if m.Header.Seat != s.seat || m.Header.Shard != ws.number {
		return fmt.Errorf("%w: another's receipt", cert.ErrInvalid)
	}
	wanted := make([]*cert.Signed, 0, len(m.Endorsements))
	ws.mu.Lock()
	for i := range m.Endorsements {
		if e := &m.Endorsements[i]; e.Kind == cert.Endorsement && ws.contests[e.Slot] != nil {
			wanted = append(wanted, e)
		}
	}
	ws.mu.Unlock()
	if len(wanted) == 0 {
		return nil
	}
	if err := ws.verifier.Header(m.Header); err != nil {
		return err
	}
	wanted = slices.DeleteFunc(wanted, func(e *cert.Signed) bool { return !e.InBatch() })
	bodies := make(map[record.Digest]*record.Record, len(m.Records))
	for _, r := range m.Records {
		bodies[r.Digest()] = r
	}
	ws.locked(func(then *after) {
		for _, e := range wanted {
			if c := ws.contests[e.Slot]; c != nil {
				c.hear(e, bodies[e.Digest])
				if certified := c.certify(&e.Entry, ws.verifier); certified != nil {
					ws.usual += (min(time.Since(c.writes[0].began), longestResend) - ws.usual) / 16
					ws.settle(c.slot, certified, then)
				}
			}
		}
	})
	return nil
}

func (ws *writes) outcome(m *wire.Outcome) error {
	ws.mu.Lock()
	c := ws.contests[m.Slot]
	ws.mu.Unlock()
	shown := m.Certified.Record.Slot()
	if c == nil || shown.Name != m.Slot.Name || shown.Version < m.Slot.Version {
		return nil
	}
	if err := ws.verifier.Certified(m.Certified); err != nil {
		return err
	}
	ws.locked(func(then *after) { ws.settle(m.Slot, m.Certified, then) })
	return nil
}

// settle ends every write that waits on a slot, with the certificate of that slot or of a later version of its name.
func (ws *writes) settle(slot record.Slot, shown *cert.Certified, then *after) {
	c := ws.contests[slot]
	if c == nil {
		return
	}
	ws.prune(c, func(w *write) bool {
		ws.end(w, shown, nil, then)
		return true
	})
}
