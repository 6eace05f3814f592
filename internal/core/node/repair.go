package node

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Messages get lost, and liars leave things out. So an operator asks for what it lacks, and says again what has had no effect.

const (
	// A slot that others speak of, but for which no valid body turns up, is forgotten after rumourLife.
	rumourLife = 4 * time.Second
	// A slot that has stalled is told to the peers again, after a pause that grows from the first to the last.
	firstNudge, lastNudge = 1500 * time.Millisecond, 6 * time.Second
	nudgesPerPulse        = 64

	prefetchAfter = 40 * time.Millisecond
	refetchAfter  = 250 * time.Millisecond
	maxFetches    = 2 * roster.MaxSeats
	fetchTries    = 3
)

// A fetch is a body that is missing.
type fetch struct {
	digest record.Digest
	at     time.Duration // when to ask for it next
	tries  int
}

func (n *Node) want(s *slot, digest record.Digest, at time.Duration) {
	i := slices.IndexFunc(s.fetches, func(f fetch) bool { return f.digest == digest })
	switch {
	case i >= 0 && s.fetches[i].tries == 0:
		s.fetches[i].at = min(s.fetches[i].at, at)
	case i < 0 && !digest.IsZero() && s.find(digest) == nil && (len(s.fetches) < maxFetches || at == n.now):
		s.fetches = append(s.fetches, fetch{digest: digest, at: at})
	}
}

func (n *Node) sendFetches(s *slot) {
	kept := s.fetches[:0]
	for _, f := range s.fetches {
		if f.at <= n.now {
			if f.tries++; f.tries > fetchTries {
				continue // if it is still needed, Holds will ask again
			}
			f.at = n.now + refetchAfter*time.Duration(f.tries)
			backers := s.Backers(f.digest).Without(n.self)
			if trusted := backers & n.view.Awaited; trusted != 0 && f.tries < fetchTries {
				backers = trusted
			}
			n.sendToSome(f.tries, backers, &wire.Want{Slot: s.ID, Digest: f.digest})
		}
		kept = append(kept, f)
	}
	s.fetches = kept
}

// wantPredecessor asks an operator that has got as far as this slot for the certificate of the one before.
func (n *Node) wantPredecessor(s *slot) {
	if _, known := n.predecessor(s.ID); known || s.isCheckpoint() {
		return
	}
	ahead, _ := s.Voters()
	if decided := s.Decided(); decided != nil {
		ahead = s.Backers(decided.Digest)
	}
	n.sendToSome(1, ahead, &wire.Want{Slot: record.Slot{Name: s.ID.Name, Version: s.ID.Version - 1}})
}

func (n *Node) hearWant(seat int, w *wire.Want) {
	s := n.slots[w.Slot]
	if s == nil {
		if k := n.cfg.Ledger.Checkpoint(); w.Slot.Name == cert.CheckpointName && k != nil && w.Slot.Version <= k.Number {
			n.send(seat, &wire.Checkpoint{Certified: k})
		}
		return
	}
	d := &wire.Dossier{Slot: s.ID}
	digest := w.Digest
	// One who names the winner lacks only its body.
	if decided := s.Decided(); decided != nil && (digest != decided.Digest || s.isCheckpoint()) {
		digest, d.Quorums = decided.Digest, []*cert.Quorum{s.Certificate()}
	}
	// A draft can be megabytes, so it goes only to one who asks for it by digest, and not over and over.
	if p := &n.peers[seat]; !s.isCheckpoint() {
		s.enclose(d, digest)
	} else if digest == w.Digest && n.now >= p.nextDraft {
		s.enclose(d, digest)
		p.nextDraft = n.now + pulseEvery
	}
	if len(d.Quorums) > 0 || len(d.Records) > 0 || d.Draft != nil {
		n.send(seat, d)
	}
}

// enclose adds a validated body to a dossier.
func (s *slot) enclose(d *wire.Dossier, digest record.Digest) {
	switch o := s.find(digest); {
	case o == nil || o.state != valid:
	case o.draft != nil:
		d.Draft = o.draft.Draft
	case !slices.Contains(d.Records, o.record):
		d.Records = append(d.Records, o.record)
	}
}

// reviewSlots forgets old rumours, and repairs what lost messages have stalled.
func (n *Node) reviewSlots() {
	nudges, audience := nudgesPerPulse, n.keepingUp()
	if all := n.active().Without(n.self); n.stalled && all != audience {
		nudges, audience = nudges/8, all // perhaps they are not behind, only far away
	}
	if audience == 0 {
		nudges = 0
	}
	forgot := false
	n.open = slices.DeleteFunc(n.open, func(s *slot) bool {
		switch age := n.now - s.openedAt; {
		case s.gone || s.winner != nil:
			forgot = forgot || s.gone
			return true
		case s.counted && s.nudgeAt <= n.now && nudges > 0:
			nudges--
			n.nudge(s, audience)
		case s.Active() || s.since != 0 || age < 2*pulseEvery: // not a rumour, or too young to tell
		case age > rumourLife && s.checking == 0 && s.Decided() == nil:
			n.dismiss(s)
			n.forget(s)
			forgot = true
			return true
		case s.nudgeAt <= n.now && nudges > 0 && len(s.offers) > 0:
			nudges--
			s.nudgeAt = n.now + firstNudge/2
			n.wantPredecessor(s)
		}
		return false
	})
	if forgot {
		n.compact(func(*slot) {})
	}
	oldest := slices.IndexFunc(n.open, func(s *slot) bool { return s.counted })
	n.stalled = oldest >= 0 && n.now > n.open[oldest].openedAt+stalledAfter
}

// nudge tells the peers again where this operator stands, and asks a few whether the slot has been decided.
func (n *Node) nudge(s *slot, audience roster.Set) {
	s.nudgePause = min(2*s.nudgePause, lastNudge)
	s.nudgeAt = n.now + s.nudgePause
	d := &wire.Dossier{Slot: s.ID}
	rounds := slices.Compact([]uint32{0, max(s.Round(), 1) - 1, s.Round()})
	for _, round := range rounds {
		if vote, ok := s.Own(cert.Vote, round); ok {
			if d.Entries = append(d.Entries, vote); !s.isCheckpoint() {
				s.enclose(d, vote.Digest)
			}
		}
	}
	if endorsement, ok := s.Own(cert.Endorsement, s.Lock().Round); ok {
		d.Entries = append(d.Entries, endorsement)
	}
	// With a proof from round 0 and no more, the peers' own votes will do, and they are a tenth of the size.
	if proof := s.Proof(); proof != nil && (proof.Round > 0 || s.nudgePause > 2*firstNudge) {
		d.Quorums = []*cert.Quorum{proof}
	}
	for seat := range audience.Seats() {
		n.send(seat, d)
	}
	asked := 3
	if s.nudgePause == lastNudge {
		asked = audience.Len()
	}
	n.sendToSome(asked, audience, &wire.Want{Slot: s.ID})
	n.step(s)
}

// resend repeats this operator's batches to a peer that may have missed some, from the oldest that is still undecided.
func (n *Node) resend(seat int) {
	from := n.signer.NextFrame()
	for _, s := range n.open {
		if s.counted {
			from = min(from, s.since)
		}
	}
	for _, b := range n.signer.Issued(from) {
		n.send(seat, &wire.Batch{Batch: b})
	}
}
