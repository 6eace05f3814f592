package node

import (
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	maxOffers     = 512 // in one slot, besides those that it has asked for
	fewOffers     = 8
	maxOfferBytes = 128 << 20
)

var rosterName = record.HashName(record.RosterName)

type offerState uint8

const (
	unchecked offerState = iota
	checking
	valid
	invalid
)

// An offer is a body that contends for a slot. It is checked only if it comes first, or a round turns to it: most of a
// crowd of claimants cost one hash each.
type offer struct {
	digest record.Digest
	record *record.Record // or
	draft  *draft
	state  offerState
	reason wire.Reason // if invalid
	stored bool        // in the write-ahead log

	client  Client // who sent it, or else
	seat    int
	suspect bool // its sender has sent bad signatures, so it must not spoil a batch of good ones
}

func (o *offer) size() int {
	if o.record == nil {
		return 0
	}
	return 400 + len(o.record.Bytes())
}

func (s *slot) find(digest record.Digest) *offer {
	if s.winner != nil && s.winner.digest == digest {
		return s.winner
	}
	for _, o := range s.offers {
		if o.digest == digest {
			return o
		}
	}
	return nil
}

// offer adds a body to an undecided slot. It returns the slot's offer with that digest, or nil if there is no room.
func (n *Node) offer(s *slot, o *offer) *offer {
	if known := s.find(o.digest); known != nil {
		return known
	}
	if asked := slices.IndexFunc(s.fetches, func(f fetch) bool { return f.digest == o.digest }); asked >= 0 {
		s.fetches = slices.Delete(s.fetches, asked, asked+1)
	} else if o.draft != nil {
		// A peer's new draft takes the place of its last, unless that is in use. One that was voted for before a restart
		// is unchecked again, and may be the last copy of a draft that has a proof.
		s.offers = slices.DeleteFunc(s.offers, func(old *offer) bool {
			return old.seat == o.seat && !old.stored && (old.state == unchecked || old.state == invalid)
		})
	} else if n.crowded(s, o) || n.load.offerBytes > maxOfferBytes && (s.Active() || len(s.offers) > 0) {
		return nil
	}
	n.load.offerBytes += o.size()
	s.offers = append(s.offers, o)
	return o
}

// crowded reports whether a slot has no room for o. What may wait long to be checked must leave room for the owner.
func (n *Node) crowded(s *slot, o *offer) bool {
	if len(s.offers) < fewOffers {
		return false
	}
	_, known := n.predecessor(s.ID)
	return o.suspect || !known || len(s.offers) >= maxOffers
}

// begin casts the round-0 vote for the first valid record, or sets about finding which that is.
func (n *Node) begin(s *slot) {
	if len(s.offers) > 0 && s.vouchedFor(s.offers[0]) {
		s.Begin(s, s.offers[0].digest)
	}
	if s.Active() || s.isCheckpoint() || s.checking > 0 {
		return
	}
	for _, o := range s.offers {
		switch {
		case o.state == valid && s.checking == 0:
			s.Begin(s, o.digest)
			return
		case o.state == unchecked:
			// After one bad record check all the rest at once, or garbage could hold up a name for as long as it lasts.
			if n.check(s, o); !s.garbage {
				return
			}
		}
	}
}

// vouchedFor takes a claim as valid once 5 operators have named it, since one of them is honest. So the busier an operator
// is, the fewer signatures it has to check. A change to a name is never taken on trust: not even 5 liars can forge one.
func (s *slot) vouchedFor(o *offer) bool {
	pending := o.state == unchecked || o.state == checking
	if pending && o.record != nil && s.ID.Version == 1 && s.Backers(o.digest).Len() >= s.n.size.OneHonest() {
		o.state = valid
		return true
	}
	return false
}

// Holds implements agree.Host.
func (s *slot) Holds(digest record.Digest) bool {
	switch o := s.find(digest); {
	case o == nil:
		s.n.want(s, digest, s.n.now)
	case s.vouchedFor(o):
		return true
	case o.state == unchecked && o.draft != nil:
		s.n.checkDraft(s, o)
	case o.state == unchecked:
		s.n.check(s, o)
	default:
		return o.state == valid
	}
	return false
}

// predecessor finds the record that a slot's must follow. It is nil for a claim, and also if it must be read from the ledger.
func (n *Node) predecessor(id record.Slot) (prev *record.Record, known bool) {
	if id.Version--; id.Version == 0 {
		return nil, true
	}
	if id.Name == rosterName {
		if r := n.cfg.Verifier.RosterAt(id.Version); r != nil {
			return r.Record, true
		}
		return nil, false
	}
	if s := n.slots[id]; s != nil && s.winner != nil {
		return s.winner.record, true
	}
	return nil, n.settled(id)
}
