package node

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
)

func (n *Node) hearBatch(b *cert.Batch) {
	if n.members.HearHeader(b.Header); !n.live() || n.cfg.Verifier.Retired(b.Header) {
		return
	}
	from := agree.FromBatch(b)
	for i, s := range n.resolve(b.Entries, b.Header.Seat) {
		e := &b.Entries[i]
		if s == nil || s.gone {
			s = n.slot(e.Slot, b.Header.Seat)
		}
		if s == nil || s.winner != nil && (e.Kind != cert.Vote || s.probeAt == agree.Never) {
			continue // once a slot is decided, its votes matter only to a probe
		}
		first, clash := s.Hear(e, from, i)
		if n.heard(s, e, b.Header.Seat, first, clash); first || !s.Unmoved(e) {
			n.step(s)
		}
	}
}

// resolve finds the open slots of entries, in a slice that is reused. Doing so ahead of the rest lets the cache misses
// overlap. And as operators hear of writes in the runs in which clients sent them, the next slot is mostly the guess.
func (n *Node) resolve(entries []cert.Entry, seat int) []*slot {
	n.resolved = n.resolved[:0]
	guess := 0
	for i := range entries {
		var s *slot
		if guess < len(n.all) && n.all[guess].ID == entries[i].Slot {
			s, guess = n.all[guess], guess+1
		} else if s = n.slots[entries[i].Slot]; s != nil {
			guess = s.place + 1
		}
		n.resolved = append(n.resolved, s)
	}
	for i, s := range n.resolved {
		if s != nil {
			n.warmth += s.Warm(entries[i].Kind, seat)
		}
	}
	return n.resolved
}

// heard follows each entry that a slot has counted.
func (n *Node) heard(s *slot, e *cert.Entry, seat int, first bool, clash *cert.Evidence) {
	n.members.Accuse(clash)
	// The body is usually on its way from the client. If not, it is needed: to vote at all, or in case round 1 picks it.
	needed := !s.Active() || first && n.view.Panel.Has(seat)
	if !needed || e.Kind != cert.Vote || s.winner != nil || s.isCheckpoint() {
		return
	}
	if s.find(e.Digest) == nil && !n.reconsider(s, e.Digest) {
		n.want(s, e.Digest, n.now+prefetchAfter+n.slack())
	}
}

func (n *Node) hearDossier(seat int, d *wire.Dossier) {
	if !n.live() {
		return
	}
	s := n.slot(d.Slot, seat)
	if s == nil || s.winner != nil {
		return
	}
	for _, q := range d.Quorums {
		if n.members.Honours(q) {
			s.HearQuorum(q)
		}
	}
	for i := range d.Entries {
		if e := &d.Entries[i]; !n.cfg.Verifier.Retired(e.Header) {
			first, clash := s.HearSigned(e)
			n.heard(s, &e.Entry, e.Header.Seat, first, clash)
		}
	}
	grounds := slices.DeleteFunc(slices.Clone(d.Grounds), func(e cert.Signed) bool { return n.cfg.Verifier.Retired(e.Header) })
	s.HearGrounds(grounds)
	for i := range grounds {
		_, clash := s.HearSigned(&grounds[i])
		n.heard(s, &grounds[i].Entry, grounds[i].Header.Seat, false, clash)
	}
	for _, r := range d.Records {
		if r.Slot().Name.Shard(n.cfg.Verifier.Shards()) == n.cfg.Shard {
			n.offer(s, &offer{digest: r.Digest(), record: r, seat: seat, suspect: !n.view.Awaited.Has(seat)})
		}
	}
	if d.Draft != nil {
		n.offer(s, &offer{digest: d.Draft.Checkpoint.Digest(), draft: &draft{Draft: d.Draft, arrived: n.now}, seat: seat})
	}
	n.step(s)
}
