package node

import (
	"errors"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

const (
	// checkpointPause, and about as long again to agree, makes a checkpoint a second.
	checkpointPause = 400 * time.Millisecond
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
	if !n.live() || n.now < n.checkpoints.due && n.checkpoints.unlisted < wire.MaxListed/8 {
		return
	}
	id := n.nextCheckpoint()
	if n.checkpoints.unlisted > 0 || n.slots[id] != nil || n.members.Outdated(n.cfg.Ledger.Checkpoint()) {
		if s := n.slot(id, bySelf); s != nil {
			s.Begin(s, record.Digest{})
			n.step(s)
		}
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
	n.signer.Unsay(func(e cert.Entry) bool { return n.slots[e.Slot] == nil })
	n.signer.Land(number, landed)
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
		if len(s.waiters) > 0 && s.receiptWillDo() && !s.LockIssued() {
			for _, w := range s.waiters {
				s.sendCertificate(w.client) // the receipt that it waits for will now never be sent
			}
		}
	}
	n.forget(s)
}
