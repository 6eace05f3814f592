package wire

import (
	"math/bits"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
)

// Abridge is a relay's word to its operator, or a client's to its seat, that it remembers certificates, as an Abridger does, for the rest of this connection.
type Abridge struct{}

func (m *Abridge) Code(*codec.Codec) {}

// An Abridger keeps a seat from sending a relay or a client the same signatures for every claim. Most of an Outcome is the members of
// its certificate, and all the records in one list of winners have the same ones. So each end of the connection remembers the
// lists that have lately crossed it, and an Outcome of such a list travels with no members.
//
// The updates of one run of an Endorsement are answered one after another, and their members differ only in the way into that run. So each end
// also remembers the last whole fast-path certificate, and the next of that run travels with one member, which has only that part of its path.
//
// Both ends must see every Outcome, in the same order. An Abridger is not safe for concurrent use.
type Abridger struct {
	// Both maps go by the first byte of a list's digest. The sender keeps no signatures, or each stranger could make it hold 256 old certificates.
	sent     map[byte]sentList
	received map[byte][]cert.Member
	fastPath []cert.Member
}

// A sentList names a certificate. A later epoch may certify the same list again, and the earlier signers may have retired by then.
type sentList struct {
	cert.Entry
	epoch uint64
}

// Abridge returns what to send for a message. A nil Abridger abridges nothing.
func (a *Abridger) Abridge(message Message) Message {
	m, isOutcome := message.(*Outcome)
	if a == nil || !isOutcome || m.Certified.Certificate == nil || len(m.Certified.Certificate.Members) == 0 {
		return message
	}
	switch q := m.Certified.Certificate; q.Kind {
	case cert.KindFastPath:
		return a.abridgeFastPath(m)
	case cert.KindWinners:
		list := sentList{q.Entry, q.Members[0].Header.Epoch}
		if a.sent[q.Digest[0]] == list {
			return withMembers(m, nil)
		}
		remember(&a.sent, q, list)
	}
	return m
}

// Restore returns the whole message for one that was received.
func (a *Abridger) Restore(message Message) Message {
	m, isOutcome := message.(*Outcome)
	if a == nil || !isOutcome || m.Certified.Certificate == nil {
		return message
	}
	switch q := m.Certified.Certificate; {
	case q.Kind == cert.KindFastPath:
		return a.restoreFastPath(m)
	case q.Kind != cert.KindWinners:
	case len(q.Members) > 0:
		remember(&a.received, q, q.Members)
	default:
		return withMembers(m, a.received[q.Digest[0]])
	}
	return m
}

func remember[V any](table *map[byte]V, list *cert.Quorum, value V) {
	if *table == nil {
		*table = map[byte]V{}
	}
	(*table)[list.Digest[0]] = value
}

func (a *Abridger) abridgeFastPath(m *Outcome) *Outcome {
	members := m.Certified.Certificate.Members
	if len(a.fastPath) > 1 {
		first := members[0]
		depth := min(bits.Len(uint(first.Index^a.fastPath[0].Index)), len(first.Path))
		way := cert.Member{Header: first.Header, Index: first.Index % (1 << depth), Path: first.Path[:depth]}
		if slices.EqualFunc(a.fastPath, members, func(known, want cert.Member) bool { return leadsTo(way, known, want) }) {
			return withMembers(m, []cert.Member{way})
		}
	}
	a.fastPath = members
	return m
}

// leadsTo reports whether restoreFastPath makes one member of another and a way.
func leadsTo(way, known, want cert.Member) bool {
	depth := len(way.Path)
	return *known.Header == *want.Header && min(len(known.Path), len(want.Path)) >= depth && known.Index>>depth<<depth+way.Index == want.Index &&
		slices.Equal(way.Path, want.Path[:depth]) && slices.Equal(known.Path[depth:], want.Path[depth:])
}

func (a *Abridger) restoreFastPath(m *Outcome) *Outcome {
	sent := m.Certified.Certificate.Members
	if len(sent) != 1 || len(a.fastPath) <= 1 {
		a.fastPath = sent
		return m
	}
	way, members := sent[0], slices.Clone(a.fastPath)
	for i, known := range members {
		depth := min(len(way.Path), len(known.Path))
		members[i].Index, members[i].Path = known.Index>>depth<<depth+way.Index, slices.Concat(way.Path, known.Path[depth:])
	}
	return withMembers(m, members)
}

// withMembers returns a copy, since other clients' Outcomes share the parts of this one.
func withMembers(m *Outcome, members []cert.Member) *Outcome {
	outcome, certified, quorum := *m, *m.Certified, *m.Certified.Certificate
	outcome.Certified, certified.Certificate, quorum.Members = &certified, &quorum, members
	return &outcome
}
