package node

import (
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/ledger"
	"github.com/ark-registry/ark/internal/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// checkpointPause, and about as long again to agree, makes a checkpoint a second.
	checkpointPause = 400 * time.Millisecond
	// An operator that has been behind its peers for this long fetches pages instead of waiting for its own decision.
	maxLag = 600 * time.Millisecond
	// shunFor is how long a checkpoint whose pages nobody served is no target.
	shunFor = 3 * time.Second
	// Of a draft's slots, those still undecided after draftPatience are asked for, so many at a time.
	draftPatience = 250 * time.Millisecond
	draftRetry    = 25 * time.Millisecond
	draftWants    = 128
)

type checkpoints struct {
	reached  uint64 // the checkpoint whose slots have been retired
	due      time.Duration
	unlisted int // slots decided since

	target       *cert.CertifiedCheckpoint // the newest that peers have shown
	shunned      uint64                    // the last that nobody served
	shunnedUntil time.Duration
	behindFrom   time.Duration
	writing      int // commits and catch-ups under way

	drafting bool
	effort   time.Duration // how long the last draft took to make or check
}

// A draft is a proposed checkpoint, on its way to being validated.
type draft struct {
	*wire.Draft
	arrived time.Duration
	records []*record.Record // of the listed slots, as far as they are decided
	asked   int              // how many of the slots have been considered for fetching
	wants   int              // and how many asked for
	askedAt time.Duration
	update  *ledger.Update
}

func (n *Node) checkpointNumber() uint64 {
	if k := n.cfg.Ledger.Checkpoint(); k != nil {
		return k.Number
	}
	return 0
}

func (n *Node) nextCheckpoint() record.Slot {
	return record.Slot{Name: cert.CheckpointName, Version: n.checkpointNumber() + 1}
}

// unlessBusy drops the errors of a ledger that has moved on or is catching up, and leaves those of the disk.
func unlessBusy(err error) error {
	if errors.Is(err, ledger.ErrStale) || errors.Is(err, ledger.ErrNotReady) {
		return nil
	}
	return err
}

// reviewCheckpoint catches up with the peers, and starts on the next checkpoint when there is a reason for one.
func (n *Node) reviewCheckpoint() {
	n.reviewLag()
	n.reviewTarget()
	if !n.live() || n.now < n.checkpoints.due && n.checkpoints.unlisted < wire.MaxListed/4 {
		return
	}
	id := n.nextCheckpoint()
	if n.checkpoints.unlisted > 0 || n.slots[id] != nil || !n.standing(n.cfg.Ledger.Checkpoint().Certificate) {
		if s := n.slot(id, bySelf); s != nil {
			s.Begin(s, record.Digest{})
			n.step(s)
		}
	}
}

// Draft implements agree.Host. It lists the oldest of the slots decided so far.
func (s *slot) Draft() record.Digest {
	n, c := s.n, &s.n.checkpoints
	if !s.isCheckpoint() || s.ID != n.nextCheckpoint() || c.drafting {
		return record.Digest{}
	}
	// The others have most likely checked it too, if only too late for its round.
	for _, o := range slices.Backward(s.offers) {
		if o.state == valid {
			return o.digest
		}
	}
	records := make([]*record.Record, 0, min(c.unlisted, wire.MaxListed))
	for _, t := range n.all {
		if t.winner != nil && !t.isCheckpoint() && len(records) < wire.MaxListed {
			records = append(records, t.winner.record)
		}
	}
	d, began := &draft{Draft: new(wire.Draft)}, n.now
	c.drafting = true
	n.background(func() (err error) {
		d.Slots, records = n.listable(records)
		d.update, err = n.cfg.Ledger.Prepare(records)
		return n.preparing(s.ID, err)
	}, func() {
		c.drafting, c.effort = false, n.now-began
		if d.update != nil && d.update.Checkpoint.Slot() == s.ID && !s.gone && s.winner == nil {
			d.Checkpoint = d.update.Checkpoint
			own := n.offer(s, &offer{digest: d.Checkpoint.Digest(), draft: d, seat: n.self})
			own.state, own.draft = valid, d
			n.step(s)
		}
	})
	return record.Digest{}
}

// listable sorts decided records, and leaves out any whose predecessor is missing. It runs beside the Node.
func (n *Node) listable(decided []*record.Record) (slots []record.Slot, records []*record.Record) {
	slices.SortFunc(decided, func(a, b *record.Record) int { return a.Slot().Compare(b.Slot()) })
	for _, r := range decided {
		before := record.Slot{Name: r.Slot().Name, Version: r.Version - 1}
		if before.Version == 0 || len(slots) > 0 && slots[len(slots)-1] == before || n.settled(before) {
			slots, records = append(slots, r.Slot()), append(records, r)
		}
	}
	return slots, records
}

// preparing sorts the errors of Prepare: only damage to the disk is this operator's problem.
func (n *Node) preparing(id record.Slot, err error) error {
	if errors.Is(err, ledger.ErrCorrupt) {
		return err
	}
	if unlessBusy(err) != nil {
		n.cfg.Log.Debug("unusable draft", "checkpoint", id.Version, "err", err)
	}
	return nil
}

// checkDraft validates a draft: this operator must have decided every slot listed, and arrive at the same checkpoint.
func (n *Node) checkDraft(s *slot, o *offer) {
	d := o.draft
	if s.ID != n.nextCheckpoint() {
		return // it is stepped again when the ledger moves
	}
	for len(d.records) < len(d.Slots) {
		listed := n.slots[d.Slots[len(d.records)]]
		if listed == nil || listed.winner == nil || listed.isCheckpoint() {
			n.wantListed(s, o)
			n.setTimer(s, n.now+draftRetry)
			return
		}
		d.records = append(d.records, listed.winner.record)
	}
	o.state = checking
	var update *ledger.Update
	var busy bool
	began := n.now
	n.background(func() (err error) {
		update, err = n.cfg.Ledger.Prepare(d.records)
		busy = err != nil && unlessBusy(err) == nil
		return n.preparing(s.ID, err)
	}, func() {
		switch n.checkpoints.effort = n.now - began; {
		case o.state == valid: // this operator has since drafted the very same
		case busy:
			o.state = unchecked
			return
		case update == nil || update.Checkpoint != d.Checkpoint:
			o.state = invalid
		default:
			o.state, d.update = valid, update
		}
		n.step(s)
	})
}

// wantListed asks for the certificates of some more of the slots that a draft lists and this operator has not decided.
func (n *Node) wantListed(s *slot, o *offer) {
	d := o.draft
	if n.now < d.arrived+draftPatience+n.slack() || n.now < d.askedAt+draftRetry {
		return
	}
	// If it lacks many, the others will likely do without it, and pages are a hundred times cheaper than certificates.
	if d.wants >= 2*draftWants && n.now < d.arrived+firstNudge+n.slack() {
		return
	}
	if d.asked == len(d.Slots) && n.now > d.askedAt+firstNudge/2 {
		d.asked = 0
	}
	backers := s.Backers(o.digest).With(o.seat).Without(n.self)
	if backers == 0 {
		backers = n.present().Without(n.self)
	}
	d.asked = max(d.asked, len(d.records))
	for wants := 0; wants < draftWants && d.asked < len(d.Slots) && backers != 0; d.asked++ {
		if listed := n.slots[d.Slots[d.asked]]; listed == nil || listed.winner == nil {
			n.sendToSome(1, backers, &wire.Want{Slot: d.Slots[d.asked]})
			wants, d.wants = wants+1, d.wants+1
		}
		d.askedAt = n.now
	}
}

func (n *Node) commit(update *ledger.Update, certificate *cert.Quorum) {
	n.checkpoints.writing++
	n.background(func() error { return unlessBusy(n.cfg.Ledger.Commit(update, certificate)) }, n.wrote)
}

// wrote follows a commit or a catch-up.
func (n *Node) wrote() {
	if n.checkpoints.writing--; n.checkpoints.writing == 0 {
		n.retire()
		n.catchUp()
	}
}

// retire forgets the slots that are now in the ledger. The ledger must be at rest, or it may show what is not yet durable.
func (n *Node) retire() {
	c, number := &n.checkpoints, n.checkpointNumber()
	if number <= c.reached {
		return
	}
	// After a single step, the list says which slots are settled. After a leap, only the ledger does.
	last := n.slots[record.Slot{Name: cert.CheckpointName, Version: number}]
	stepped := number == c.reached+1 && last != nil && last.winner != nil
	if stepped {
		for _, id := range last.winner.draft.Slots {
			n.slots[id].listed = true
		}
	}
	c.reached, c.due, c.behindFrom = number, n.now+checkpointPause, 0
	var landed []record.Slot
	var waiting []*slot
	n.compact(func(s *slot) {
		switch {
		case s.listed || (!stepped || s.isCheckpoint()) && n.settled(s.ID):
			landed = append(landed, s.ID)
			n.drop(s)
		case !stepped && s.winner == nil && len(s.offers) > 0 || s.isCheckpoint():
			waiting = append(waiting, s)
		}
	})
	// An endorsement that is still to be sent, of a slot that is already settled, is of no use to anyone.
	n.journal.entries = slices.DeleteFunc(n.journal.entries, func(e cert.Entry) bool { return n.slots[e.Slot] == nil })
	n.witness.land(number, landed)
	n.journal.dirty, n.journal.trim = true, true
	for _, s := range waiting {
		n.step(s)
	}
}

// drop forgets a slot that is in the ledger.
func (n *Node) drop(s *slot) {
	if s.winner == nil {
		for _, w := range s.waiters {
			n.sendOutcome(w.client, s.ID)
		}
	} else if !s.isCheckpoint() {
		n.checkpoints.unlisted--
	}
	n.forget(s)
}

// reviewLag asks a peer that says it is ahead to prove it.
func (n *Node) reviewLag() {
	c, have := &n.checkpoints, n.cfg.Ledger.Checkpoint()
	number := n.checkpointNumber()
	if c.target != nil {
		number = max(number, c.target.Number)
	}
	ahead := n.present().Without(n.self)
	for seat := range ahead.Seats() {
		if n.peers[seat].checkpoint <= number && (have != nil || c.target != nil) {
			ahead = ahead.Without(seat)
		}
	}
	switch {
	case ahead == 0:
		c.behindFrom = 0
	case n.state != wire.Live || c.behindFrom != 0 && n.now > c.behindFrom+maxLag:
		n.sendToSome(1, ahead, &wire.Want{Slot: record.Slot{Name: cert.CheckpointName}})
	case c.behindFrom == 0:
		c.behindFrom = n.now
	}
}

// served reports whether some honest peer has the target's pages. Liars can complete a certificate that no honest operator
// has seen, and then a catch-up cannot end until one of the endorsers is shown it.
func (n *Node) served() bool {
	holders := 0
	for seat := range n.present().Seats() {
		if n.peers[seat].checkpoint >= n.checkpoints.target.Number {
			holders++
		}
	}
	return holders >= n.size.OneHonest()
}

// reviewTarget shows a certificate that has yet to lead anywhere to this operator's own slot, and to the peers'.
func (n *Node) reviewTarget() {
	target := n.checkpoints.target
	if target == nil || target.Number <= n.checkpointNumber() {
		return
	}
	n.hearCheckpoint(target)
	if n.catchUp(); !n.served() {
		n.sendToSome(1, n.present(), &wire.Checkpoint{Certified: target})
	}
}

func (n *Node) hearCheckpoint(k *cert.CertifiedCheckpoint) {
	if k.Certificate != nil && !n.honours(k.Certificate) {
		return
	}
	if s := n.slots[k.Slot()]; s != nil {
		// The sender may be a liar that will not serve the pages, so this operator may have to be the first that can.
		s.HearQuorum(k.Certificate)
		if n.step(s); s.winner != nil {
			return
		}
	}
	if c := &n.checkpoints; (c.target == nil || k.Number > c.target.Number) && (k.Number != c.shunned || n.now >= c.shunnedUntil) {
		c.target = k
		n.catchUp()
	}
}

func (n *Node) catchUp() {
	c := &n.checkpoints
	if c.target == nil || c.writing > 0 || n.cfg.Ledger.Checkpoint() != nil && c.target.Number <= n.checkpointNumber() {
		return
	}
	if n.state == wire.Starting && !n.recovery.lost && n.ledgerReady(c.reached) && !n.served() {
		return // going live would have to wait for it, and it may be waiting for this operator
	}
	c.writing++
	target := c.target
	n.env.CatchUp(target, func(err error) {
		if n.cfg.Ledger.Checkpoint() == nil || n.checkpointNumber() < target.Number {
			// The peers may need this operator to get there, and it may first need an older checkpoint that they do serve.
			c.target, c.shunned, c.shunnedUntil = nil, target.Number, n.env.Now()+shunFor
		}
		n.resume(err, n.wrote)
	})
}
