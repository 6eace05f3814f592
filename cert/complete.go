package cert

import (
	"fmt"
	"slices"

	"github.com/ark-registry/ark/record"
)

// A value that was decoded has all its parts, and its records are as they were signed. A value that a program has built
// or edited may not. The checks in this file return an error for such a value, which would otherwise cause a panic or
// pass falsely.

var errIncomplete = fmt.Errorf("%w: a part of it is missing", ErrInvalid)

func intact(records ...*record.Record) error {
	for _, r := range records {
		if err := r.Intact(); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return nil
}

func (r *Certified) complete() error {
	if r == nil {
		return errIncomplete
	}
	if err := intact(r.Record); err != nil {
		return err
	}
	return intact(r.Later...)
}

func (q *Quorum) complete() error {
	if q == nil || slices.ContainsFunc(q.Members, func(m Member) bool { return m.Header == nil }) {
		return errIncomplete
	}
	return nil
}

func (l *Loss) complete() error {
	if l == nil || slices.ContainsFunc(l.Vouchers, func(v Voucher) bool { return v.Header == nil }) {
		return errIncomplete
	}
	return nil
}

func (h *Header) complete() error {
	if h == nil {
		return errIncomplete
	}
	return nil
}

func (e *Evidence) complete() error {
	if e == nil || e.A.Header == nil || e.B.Header == nil {
		return errIncomplete
	}
	return nil
}

func (a *Answer) complete(ask *Ask) error {
	if a == nil || ask == nil || a.Checkpoint == nil || slices.Contains(a.Statements, nil) {
		return errIncomplete
	}
	return nil
}

func (r Reading) complete(it *Item) error {
	if r.answer == nil || it == nil || it.Position < 0 {
		return errIncomplete
	}
	if it.Record == nil {
		return nil
	}
	return intact(it.Record)
}
