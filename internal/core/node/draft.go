package node

import (
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

const (
	// Of a draft's slots, those still undecided after draftPatience are asked for, so many at a time.
	draftPatience = 250 * time.Millisecond
	draftRetry    = 25 * time.Millisecond
	draftWants    = 128
)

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
