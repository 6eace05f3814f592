package wire

import (
	"math/bits"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
)

// Abridge is sent by a relay to its operator, or by a client to its seat. It says that the sender will run an Abridger
// for the rest of this connection, so Outcomes may be sent shortened.
type Abridge struct{}

func (m *Abridge) Code(*codec.Codec) {}

// An Abridger shortens the Outcomes on one connection, so that a seat does not send a relay or a client the same
// signatures for every claim. Each end runs one.
//
// Most of an Outcome is the members of its certificate, and all the records in one list of winners have the same
// members. So both ends remember the lists that have lately been sent, and another Outcome of such a list travels with
// no members.
//
// The updates of one run of an Endorsement are answered one after another, and their members differ only in the first
// steps of their Merkle paths. So both ends also remember the last whole fast-path certificate. The next one of that
// run travels with a single member, which holds just those steps.
//
// Both ends must see every Outcome, in the same order. An Abridger is not safe for concurrent use.
type Abridger struct {
	// Both maps are keyed by the first byte of a list's digest. The sender keeps no signatures, or each stranger could
	// make it hold 256 old certificates.
	sent     map[byte]sentList
	received map[byte][]cert.Member
	fastPath []cert.Member
}

// A sentList identifies a list's certificate that has been sent. It includes the epoch, because a later epoch may
// certify the same list again, and the earlier signers may have retired by then.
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

// leadsTo reports whether restoreFastPath would rebuild the member want from the remembered member known and the first
// steps in way.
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

// withMembers returns a copy of an Outcome with other members. It must not change m, whose parts other clients'
// Outcomes share.
func withMembers(m *Outcome, members []cert.Member) *Outcome {
	outcome, certified, quorum := *m, *m.Certified, *m.Certified.Certificate
	outcome.Certified, certified.Certificate, quorum.Members = &certified, &quorum, members
	return &outcome
}
