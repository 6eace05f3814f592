package notifier

import (
	"errors"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

func (b *board) prove(r *Request) { r.proving, b.unproven = true, append(b.unproven, r) }

// prove reads some records with their proofs from the ledger. That may wait for the disk, so it is not done as part of
// a job.
func (nf *Notifier) prove() {
	if nf.proving || len(nf.unproven) == 0 {
		return
	}
	count := min(len(nf.unproven), ShownAtOnce)
	requests := nf.unproven[:count:count]
	if nf.unproven = nf.unproven[count:]; len(nf.unproven) == 0 {
		nf.unproven = nil
	}
	var checkpoint *cert.CertifiedCheckpoint
	var items []cert.Item
	nf.proving = true
	nf.world.Background(func() (err error) {
		names := make([]record.NameHash, len(requests))
		for i, r := range requests {
			names[i] = r.Slot.Name
		}
		if checkpoint, items, err = nf.world.Ledger.Prove(names); errors.Is(err, ledger.ErrNotReady) {
			return nil
		}
		return err
	}, func() {
		nf.order(func() { nf.board.proven(requests, checkpoint, items) })
	})
}

// proven answers some requests with the proofs that have been read from the ledger. The checkpoint is nil if the ledger
// was not ready.
func (b *board) proven(requests []*Request, checkpoint *cert.CertifiedCheckpoint, items []cert.Item) {
	b.tookProofs = true
	b.postponed = slices.DeleteFunc(b.postponed, func(r *Request) bool { return r.closed })
	for i, r := range requests {
		switch r.proving = false; {
		case r.closed:
		case r.Kind == Peek && checkpoint == nil:
			b.tell(Reply{Request: r})
		case r.Kind == Peek:
			b.showNewest(r, checkpoint, items[i])
		case checkpoint != nil && items[i].Version() >= r.least && b.currency.holds(b.verifier, checkpoint.Certificate):
			b.show(r, &cert.Certified{Record: items[i].Record, Checkpoint: checkpoint, Path: items[i].Path})
		default:
			b.postponed = append(b.postponed, r)
		}
	}
}

// showNewest answers a peek, with the ledger's record unless a later one has a certificate.
func (b *board) showNewest(r *Request, checkpoint *cert.CertifiedCheckpoint, it cert.Item) {
	for v := b.versions.Get(r.Slot.Name); v != nil && v.number > it.Version(); v = v.before {
		if !v.list.IsCertified() {
			continue
		}
		if c := b.certificateOf(v); c != nil {
			it.Record, it.Certificate = c.Record, c.Certificate
		}
	}
	it.Position = 0
	b.tell(Reply{Request: r, Answer: &cert.Answer{Checkpoint: checkpoint, Items: []cert.Item{it}}})
}
