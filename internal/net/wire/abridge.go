package wire

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
)

// Abridge is a relay's word to its operator that it remembers certificates, as an Abridger does, for the rest of this connection.
type Abridge struct{}

func (m *Abridge) Code(*codec.Codec) {}

// An Abridger keeps an operator from sending its relay the same signatures for every claim. Most of an Outcome is the members of
// its certificate, and all the records in one list of winners have the same ones. So each end of the connection remembers the
// lists that have lately crossed it, and an Outcome of such a list travels with no members.
//
// Both ends must see every Outcome, in the same order. An Abridger is not safe for concurrent use.
type Abridger struct {
	lists [256]*cert.Quorum // by the first byte of the list's digest
}

// placeFor returns where the certificate of an Outcome is remembered, or nil if it is not of a list of winners.
func (a *Abridger) placeFor(m *Outcome) **cert.Quorum {
	if q := m.Certified.Certificate; q != nil && q.Kind == cert.KindWinners {
		return &a.lists[q.Digest[0]]
	}
	return nil
}

// Abridge returns what to send for an Outcome.
func (a *Abridger) Abridge(m *Outcome) *Outcome {
	place, q := a.placeFor(m), m.Certified.Certificate
	if place == nil || len(q.Members) == 0 {
		return m
	}
	// A later epoch may certify the same list again, and the earlier signers may have retired by then.
	if sent := *place; sent != nil && sent.Entry == q.Entry && sent.Members[0].Header.Epoch == q.Members[0].Header.Epoch {
		return withMembers(m, nil)
	}
	*place = q
	return m
}

// Restore returns the whole Outcome for one that was received.
func (a *Abridger) Restore(m *Outcome) *Outcome {
	place, q := a.placeFor(m), m.Certified.Certificate
	switch {
	case place == nil:
	case len(q.Members) > 0:
		*place = q
	case *place != nil:
		return withMembers(m, (*place).Members)
	}
	return m
}

// withMembers returns a copy, since other clients' Outcomes share the parts of this one.
func withMembers(m *Outcome, members []cert.Member) *Outcome {
	outcome, certified, quorum := *m, *m.Certified, *m.Certified.Certificate
	outcome.Certified, certified.Certificate, quorum.Members = &certified, &quorum, members
	return &outcome
}
