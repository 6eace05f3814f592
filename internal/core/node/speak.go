package node

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/signer"
)

// remember notes that the next frame holds something of a slot, and adds a body to it unless that is stored already.
func (n *Node) remember(s *slot, body *offer) {
	if s.since == 0 {
		s.since = n.signer.NextFrame()
	}
	if body == nil || body.stored {
		return
	}
	body.stored = true
	if body.draft != nil {
		n.signer.KeepDraft(body.draft.Draft)
	} else {
		n.signer.KeepRecord(body.record)
	}
}

// floor returns the first frame that holds something of a slot that is not yet in the ledger.
func (n *Node) floor() uint64 {
	if !n.members.Replayed() {
		return 0
	}
	floor := n.signer.NextFrame()
	for _, s := range n.all {
		if s.since != 0 && !s.gone {
			floor = min(floor, s.since)
		}
	}
	return floor
}

// flush writes the next frame, if one is due.
func (n *Node) flush() (wake time.Duration) {
	at, due := n.signer.Due(n.members.State())
	if !due {
		return agree.Never
	}
	if n.now < at {
		return at
	}
	header := cert.Header{Incarnations: n.members.Incarnations(), Suspects: n.suspects()}
	w := n.signer.Seal(n.now, n.members.State(), n.members.Standing(n.checkpoints.reached), header, n.members.Unsaved())
	n.background(w.Store, func() { n.flushed(n.signer.Stored(w)) })
	return agree.Never
}

// flushed lets out what a frame has made durable.
func (n *Node) flushed(f *signer.Frame) {
	if b := f.Batch; b != nil {
		n.counters.Batches++
		n.members.Adopt(b.Header)
		n.sendBatch(b)
		if n.live() && f.Incarnation == n.signer.Incarnation() {
			n.signer.Issue(f)
			n.sendReceipts(b)
			n.hearOwnBatch(b)
		}
	}
	// The frames of retired slots may go once a frame has recorded the checkpoint that retired them.
	if n.signer.TrimDue() && f.Checkpoint == n.checkpoints.reached && f.Lost == n.members.Lost() {
		n.background(n.signer.Trim(n.floor()), nil)
	}
}

// hearOwnBatch counts the operator's own entries, now that they are durable.
func (n *Node) hearOwnBatch(b *cert.Batch) {
	from := agree.FromBatch(b)
	for i := range b.Entries {
		if s := n.slots[b.Entries[i].Slot]; s != nil {
			s.Hear(&b.Entries[i], from, i)
			n.step(s)
		}
	}
}
