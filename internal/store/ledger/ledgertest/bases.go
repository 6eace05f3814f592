package ledgertest

import (
	"cmp"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
)

// NoPause is the pause of work that nothing else waits for.
func NoPause() error { return nil }

// Repeat calls a job until it has nothing more to do.
func Repeat(job func() (did bool, _ error)) error {
	for {
		if did, err := job(); !did {
			return err
		}
	}
}

// fetch gives a sink another ledger's pages, or those of its base with a cut.
func fetch(from *ledger.Ledger, base uint64, proof *cert.Checkpoint, into ledger.Sink) error {
	for first := into.Lacks(); first < proof.Pages; first = into.Lacks() {
		pages, err := ledger.Verify(proof, first, from.Pages(&wire.GetPages{First: first, Count: 2, Size: proof.Pages, Base: base}))
		if err := cmp.Or(err, into.Extend(pages)); err != nil {
			return err
		}
	}
	return nil
}

// TakeBase has one ledger take another's newest base, on that one's word alone, unless it is too late for a base.
func TakeBase(to, from *ledger.Ledger) error {
	if !to.MayTakeBase() {
		return nil
	}
	offer := from.Bases()[0]
	base, err := to.BeginBase(offer)
	if err != nil {
		return err
	}
	if err := fetch(from, offer.Cut, base.Proof(), tending{base, to}); err != nil {
		return err
	}
	return base.Adopt()
}

// A tending sink has its ledger index the pages as they come, as a server does.
type tending struct {
	ledger.Sink
	of *ledger.Ledger
}

func (s tending) Extend(r ledger.Range) error {
	err := s.Sink.Extend(r)
	for s.of.Tend() {
	}
	return err
}

// CopySegment has one ledger copy a segment of the history from another, and reports whether it lacked any.
func CopySegment(to, from *ledger.Ledger) (bool, error) {
	return to.CopyHistory(func(proof *cert.Checkpoint, into ledger.Sink) error { return fetch(from, 0, proof, into) }, NoPause)
}
