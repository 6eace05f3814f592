package checkpoint

import (
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

const (
	// Of a draft's slots, those still undecided after draftPatience are asked for, so many at a time.
	draftPatience = 250 * time.Millisecond
	draftRetry    = 25 * time.Millisecond
	draftWants    = 128
	// An operator that lacks many waits this long first. The others will likely do without it, and pages are ten times cheaper
	// than certificates.
	bulkPatience = 1500 * time.Millisecond
	// Once all have been asked for, the replies are given replyPatience, and replyEach more for each. Asking again sooner would
	// put more requests in front of the replies.
	replyPatience, replyEach = 750 * time.Millisecond, 4 * time.Millisecond
)

type draftState uint8

const (
	unchecked draftState = iota
	checking
	valid
	invalid
)

// A draft is a proposed checkpoint, on its way to being validated.
type draft struct {
	*wire.Draft
	digest  record.Digest
	state   draftState
	seat    int  // that sent it
	stored  bool // in the log
	arrived time.Duration
	update  *ledger.Update // once it is valid

	records []*record.Record // of the listed slots, as far as they are decided
	asked   int              // how many of the slots have been considered for fetching
	wants   int              // and how many of those asked for
	askedAt time.Duration
}

func (s *slot) approve(d *draft, update *ledger.Update) {
	d.state, d.update = valid, update
	s.Hold(d.digest)
}

// Draft implements agree.Host. It lists the oldest of the slots decided so far.
func (s *slot) Draft() record.Digest {
	k := s.keeper
	if s.ID.Version != k.Checkpoint()+1 || k.drafting || len(k.retiring) > 0 {
		return record.Digest{}
	}
	// The others have most likely checked it too, if only too late for its round.
	if held := s.Valid(); len(held) > 0 {
		return held[len(held)-1]
	}
	records, began := k.Slots.Winners(wire.MaxListed), k.Now
	var listed []record.Slot
	var update *ledger.Update
	k.drafting = true
	k.Background(func() (err error) {
		listed, records = k.listable(records)
		update, err = k.Ledger.Prepare(records)
		return k.preparing(s, err)
	}, func() {
		k.drafting, k.effort = false, k.Now-began
		if update == nil || update.Checkpoint.Slot() != s.ID || s.gone || s.winner != nil {
			return
		}
		own := &draft{Draft: &wire.Draft{Checkpoint: update.Checkpoint, Slots: listed}, digest: update.Checkpoint.Digest(), seat: k.Self}
		s.approve(s.offer(own), update)
		k.step(s)
	})
	return record.Digest{}
}

// listable sorts decided records, and leaves out any whose predecessor is missing. It runs beside the core.
func (k *Keeper) listable(decided []*record.Record) (slots []record.Slot, records []*record.Record) {
	slices.SortFunc(decided, func(a, b *record.Record) int { return a.Slot().Compare(b.Slot()) })
	for _, r := range decided {
		before := record.Slot{Name: r.Slot().Name, Version: r.Version - 1}
		if before.Version == 0 || len(slots) > 0 && slots[len(slots)-1] == before || k.Settled(before) {
			slots, records = append(slots, r.Slot()), append(records, r)
		}
	}
	return slots, records
}

// preparing sorts the errors of Prepare: only damage to the disk is this operator's problem.
func (k *Keeper) preparing(s *slot, err error) error {
	if errors.Is(err, ledger.ErrCorrupt) {
		return err
	}
	if world.UnlessBusy(err) != nil {
		k.Log.Debug("unusable draft", "checkpoint", s.ID.Version, "err", err)
	}
	return nil
}

// check validates a draft: this operator must have decided every slot listed, and arrive at the same checkpoint.
func (k *Keeper) check(s *slot, d *draft) {
	if d.state != unchecked || s.ID.Version != k.Checkpoint()+1 {
		return // it is stepped again when the ledger moves
	}
	for turnEnds := len(d.records) + slotsEach; len(d.records) < len(d.Slots); {
		if len(d.records) == turnEnds {
			s.wakeBy(k.Now)
			return
		}
		winner := k.Slots.Winner(d.Slots[len(d.records)])
		if winner == nil {
			k.wantListed(s, d)
			s.wakeBy(k.Now + draftRetry)
			return
		}
		d.records = append(d.records, winner)
	}
	d.state = checking
	var update *ledger.Update
	var busy bool
	began := k.Now
	k.Background(func() (err error) {
		update, err = k.Ledger.Prepare(d.records)
		busy = err != nil && world.UnlessBusy(err) == nil
		return k.preparing(s, err)
	}, func() {
		k.effort = k.Now - began
		switch {
		case d.state == valid: // this operator has since drafted the very same
		case busy:
			d.state = unchecked
			return
		case update == nil || update.Checkpoint != d.Checkpoint:
			d.state = invalid
		default:
			s.approve(d, update)
		}
		k.step(s)
	})
}

// wantListed asks for the certificates of some more of the slots that a draft lists and this operator has not decided.
func (k *Keeper) wantListed(s *slot, d *draft) {
	if k.Now < d.arrived+draftPatience || k.Now < d.askedAt+draftRetry || d.wants >= 2*draftWants && k.Now < d.arrived+bulkPatience {
		return
	}
	if d.asked == len(d.Slots) && k.Now > d.askedAt+replyPatience+replyEach*time.Duration(d.wants) {
		d.asked, d.wants = 0, 0
	}
	backers := s.Backers(d.digest).With(d.seat)
	d.asked = max(d.asked, len(d.records))
	for wants := 0; wants < draftWants && d.asked < len(d.Slots); d.asked++ {
		if k.Slots.Winner(d.Slots[d.asked]) == nil {
			s.askOne(backers, &wire.Want{Slot: d.Slots[d.asked], OnlyOutcome: true})
			wants++
			d.wants++
		}
		d.askedAt = k.Now
	}
}
