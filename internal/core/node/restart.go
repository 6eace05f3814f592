package node

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/record"
)

// replay restores the slots that were open when the operator stopped.
func (n *Node) replay(frames []signer.Frame) {
	for i := range frames {
		if frames[i].Incarnation == n.signer.Incarnation() {
			n.replayFrame(&frames[i])
		}
	}
	for _, s := range n.all {
		if s.Active() {
			n.takePart(s)
		}
	}
	for _, s := range n.all {
		n.step(s)
	}
}

func (n *Node) replayFrame(f *signer.Frame) {
	restore := func(id record.Slot, apply func(*slot)) {
		if s := n.slot(id, bySelf); s != nil {
			if s.since == 0 {
				s.since = f.Number
			}
			apply(s)
		}
	}
	body := func(id record.Slot, o *offer) {
		restore(id, func(s *slot) {
			if o.stored = true; s.find(o.digest) == nil {
				n.load.offerBytes += o.size()
				s.offers = append(s.offers, o)
			}
		})
	}
	for _, r := range f.Records {
		body(r.Slot(), &offer{digest: r.Digest(), record: r, state: valid})
	}
	for _, d := range f.Drafts {
		body(d.Checkpoint.Slot(), &offer{digest: d.Checkpoint.Digest(), draft: &draft{Draft: d, arrived: n.now}, seat: n.self})
	}
	for _, proof := range f.Proofs {
		restore(proof.Slot, func(s *slot) { s.HearQuorum(proof) })
	}
	if f.Batch == nil {
		return
	}
	n.signer.Replay(f)
	from := agree.FromBatch(f.Batch)
	inherited := n.cfg.Verifier.Retired(f.Batch.Header)
	for i := range f.Batch.Entries {
		e := &f.Batch.Entries[i]
		restore(e.Slot, func(s *slot) {
			s.Restore(e)
			s.Hear(e, from, i)
			n.signer.Recall(*e)
			// The peers ignore the key that this seat had before, so its votes are cast again under the new one. Its
			// endorsements are not: the next replay would take an old one for the newest lock.
			if inherited && e.Kind == cert.Vote {
				n.signer.Say(*e)
			}
		})
	}
}
