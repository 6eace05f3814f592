package node

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Slots are opened by a peer, which is a seat, or by one of these.
const (
	byClient      = roster.MaxSeats + iota
	byEarlyClient // with a version whose predecessor is not known yet
	bySuspect     // a client that has sent bad signatures
	byWatcher
	bySelf
	openers // how many kinds there are; also the opener of a slot that no longer counts
)

// load counts what the Node holds for others, to bound it.
type load struct {
	opened     [openers]int // undecided slots, by who opened them
	undecided  int          // of those, the ones that this operator takes part in
	offerBytes int
	proving    int // reads of the ledger under way
}

// A slot stays in memory from when it is first heard of until it is in the ledger.
type slot struct {
	// These few are read for every entry heard, so they share the first cache line with the slot's id.
	winner *offer // set once the slot is decided and its body is valid
	place  int    // in Node.all
	gone   bool
	agree.Slot
	n *Node

	offers  []*offer // in order of arrival
	fetches []fetch
	waiters []waiter
	outcome *cert.Certified // the winner's, if anyone has asked

	endorsements int // made since the operator started

	opener   int
	counted  bool   // in load.undecided
	checking int    // offers being verified
	garbage  bool   // an offer has proved invalid
	listed   bool   // in the checkpoint being retired
	since    uint64 // the first frame of the write-ahead log that holds something of it; 0 for none

	openedAt, nudgeAt, nudgePause time.Duration
	takenAt                       time.Duration // since when it has been a load on the operator; 0 if it is not
	probeAt                       time.Duration // when to see who has not voted; 0 if that is yet to be settled
	wake                          time.Duration // of its earliest timer
}

func (s *slot) isCheckpoint() bool { return s.ID.Name == cert.CheckpointName }

// settled reports whether a slot is in the ledger, or can never be.
func (n *Node) settled(id record.Slot) bool {
	if id.Name == cert.CheckpointName {
		return id.Version <= n.checkpointNumber()
	}
	return id.Version <= n.cfg.Ledger.Newest(id.Name).Slot.Version || id.Name == rosterName && id.Version == 1
}

// slot finds a slot, or opens it. It returns nil if the slot is settled, or the opener has too many.
func (n *Node) slot(id record.Slot, opener int) *slot {
	if s := n.slots[id]; s != nil {
		return s
	}
	limit := n.cfg.OpenSlots
	if opener == byEarlyClient || opener == bySuspect {
		limit = limit/8 + 1
	}
	if opener != bySelf && n.load.opened[opener] >= limit || n.settled(id) {
		return nil
	}
	if id.Name == rosterName && id.Version > n.members.Roster()+2 && opener != bySelf {
		return nil // these records are 16 times the size of any other
	}
	s := &slot{n: n, place: len(n.all), opener: opener, openedAt: n.now, wake: agree.Never}
	if id.Name != cert.CheckpointName {
		s.Init(id, &n.view, false)
	} else if id.Version <= n.checkpointNumber()+2 || opener == bySelf {
		s.Init(id, &n.checkpointView, true)
	} else {
		return nil
	}
	n.load.opened[opener]++
	n.slots[id] = s
	n.all, n.open = append(n.all, s), append(n.open, s)
	return s
}

// unload takes a slot that is decided or gone out of the load.
func (n *Node) unload(s *slot) {
	if s.opener != openers {
		n.load.opened[s.opener]--
		s.opener = openers
	}
	if s.counted {
		n.load.undecided--
		s.counted = false
	}
	for _, o := range s.offers {
		n.load.offerBytes -= o.size()
	}
	s.offers, s.fetches = nil, nil
}

// forget drops a slot. It stays in Node.all, marked as gone, until the next compact.
func (n *Node) forget(s *slot) {
	n.unload(s)
	s.gone = true
	delete(n.slots, s.ID)
}

// compact removes from Node.all the slots that are gone, after visiting each.
func (n *Node) compact(visit func(*slot)) {
	kept := n.all[:0]
	for _, s := range n.all {
		if !s.gone {
			visit(s)
		}
		if !s.gone {
			s.place, kept = len(kept), append(kept, s)
		}
	}
	clear(n.all[len(kept):])
	n.all = kept
}
