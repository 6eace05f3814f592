package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/agree"
	"github.com/ark-registry/ark/internal/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// A slot that others speak of, but for which no valid body turns up, is forgotten after rumourLife.
	rumourLife = 4 * time.Second
	// A slot that has stalled is told to the peers again, after a pause that grows from the first to the last.
	firstNudge, lastNudge = 1500 * time.Millisecond, 6 * time.Second
	nudgesPerPulse        = 64
)

// Slots are opened by a peer, which is a seat, or by one of these.
const (
	byClient      = roster.MaxSeats + iota
	byEarlyClient // with a version whose predecessor is not known yet
	bySuspect     // a client that has sent bad signatures
	byWatcher
	bySelf
	openers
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
	since    uint64 // the first frame of the journal that holds something of it; 0 for none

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
	if id.Name == rosterName && id.Version > n.roster+2 && opener != bySelf {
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
	n.slots[id], n.all, n.open = s, append(n.all, s), append(n.open, s)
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

// forget drops a slot. The caller removes it from Node.all.
func (n *Node) forget(s *slot) {
	n.unload(s)
	s.gone = true
	delete(n.slots, s.ID)
}

func (n *Node) hearBatch(b *cert.Batch) {
	if n.hearHeader(b.Header); !n.live() || n.cfg.Verifier.Retired(b.Header) {
		return
	}
	from := agree.FromBatch(b)
	for i, s := range n.resolve(b.Entries, b.Header.Seat) {
		e := &b.Entries[i]
		if s == nil || s.gone {
			s = n.slot(e.Slot, b.Header.Seat)
		}
		if s == nil || s.winner != nil && (e.Kind != cert.Vote || s.probeAt == agree.Never) {
			continue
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

func (n *Node) heard(s *slot, e *cert.Entry, seat int, first bool, clash *cert.Evidence) {
	n.accuse(clash)
	// The body is usually on its way from the client. If not, it is needed: to vote at all, or in case round 1 picks it.
	if (first || !s.Active()) && e.Kind == cert.Vote && s.winner == nil && !s.isCheckpoint() && (!s.Active() || n.view.Panel.Has(seat)) {
		if s.find(e.Digest) == nil && !n.reconsider(s, e.Digest) {
			n.want(s, e.Digest, n.now+prefetchAfter+n.slack())
		}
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
		if n.honours(q) {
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

// step lets a slot act on all that it has heard.
func (n *Node) step(s *slot) {
	if s.gone || s.winner != nil {
		return
	}
	if !s.Active() && s.Decided() == nil {
		n.begin(s)
	}
	wake := s.Step(s, n.now)
	if _, quorate := s.Voters(); quorate != 0 && s.probeAt == 0 {
		s.probeAt = n.planProbe(quorate)
		n.admission.quorate++
	}
	if decided := s.Decided(); decided != nil && s.Holds(decided.Digest) {
		n.decide(s, s.find(decided.Digest))
	}
	for _, f := range s.fetches {
		wake = min(wake, f.at)
	}
	if s.probeAt != 0 {
		wake = min(wake, s.probeAt)
	}
	n.setTimer(s, wake)
}

func (n *Node) expire(s *slot) {
	if s.probeAt != 0 && s.probeAt <= n.now {
		s.probeAt = n.probe(s)
	}
	if n.sendFetches(s); s.winner == nil {
		n.step(s)
	} else if s.probeAt != 0 {
		n.setTimer(s, s.probeAt)
	}
}

// Say implements agree.Host.
func (s *slot) Say(e cert.Entry) {
	n := s.n
	if !s.counted {
		n.takePart(s)
	}
	n.journal.remember(s, s.find(e.Digest))
	n.journal.entries = append(n.journal.entries, e)
	if e.Kind == cert.Endorsement {
		s.endorsements++
	}
	switch {
	case e.Kind == cert.Endorsement && e.Round > 0:
		// Only this proof can free an operator that is locked from an earlier round. Round 0 has none before it.
		n.journal.next.Proofs = append(n.journal.next.Proofs, s.Proof())
		if e.Round >= agree.FirstCoordinated+1 || e.Round == agree.FirstCoordinated && !s.isCheckpoint() {
			n.broadcast(&wire.Dossier{Slot: s.ID, Quorums: []*cert.Quorum{s.Proof()}}) // for the next coordinator
		}
	case e.Kind == cert.Proposal:
		d := &wire.Dossier{Slot: s.ID}
		if s.enclose(d, e.Digest); s.Proof() != nil && s.Proof().Digest == e.Digest {
			d.Quorums = []*cert.Quorum{s.Proof()}
		} else {
			d.Grounds = s.Grounds()
		}
		n.broadcast(d)
	}
}

func (n *Node) takePart(s *slot) {
	s.counted, s.nudgePause, s.nudgeAt = true, firstNudge, n.now+firstNudge
	s.takenAt = cmp.Or(s.takenAt, n.now)
	n.load.undecided++
}

// decide acts on a certificate whose body is valid.
func (n *Node) decide(s *slot, winner *offer) {
	s.winner = winner
	n.unload(s)
	if s.isCheckpoint() {
		n.commit(winner.draft.update, s.Certificate())
		return
	}
	n.counters.Decided[min(s.Decided().Round, agree.FirstCoordinated)]++
	n.checkpoints.unlisted++
	n.journal.remember(s, winner) // so that a vote for a checkpoint that lists it means that it is stored
	n.announce(s)
	if s.ID.Name == rosterName {
		if err := n.cfg.Verifier.Follow(s.certified()); err != nil {
			n.cfg.Log.Warn("cannot follow the roster yet", "err", err)
		}
	}
	if next := n.slots[record.Slot{Name: s.ID.Name, Version: s.ID.Version + 1}]; next != nil {
		n.step(next)
	}
}

func (s *slot) certified() *cert.Certified {
	if s.outcome == nil {
		s.outcome = &cert.Certified{Record: s.winner.record, Certificate: s.Certificate()}
	}
	return s.outcome
}

// reviewSlots forgets old rumours, and repairs what lost messages have stalled.
func (n *Node) reviewSlots() {
	nudges, audience := nudgesPerPulse, n.keepingUp()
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
		case s.Active() || s.since != 0 || age < 2*pulseEvery:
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
	from := n.journal.next.Number
	for _, s := range n.open {
		if s.counted {
			from = min(from, s.since)
		}
	}
	for _, sent := range n.journal.sent {
		if sent.frame >= from {
			n.send(seat, &wire.Batch{Batch: sent.batch})
		}
	}
}
