package owner

import (
	"context"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// A rescue can lose a name's last writes, and their certificates can put them back. A new record would take the first
// lost version's number, and none of them could ever be restored. So nothing is signed for a name while the caller
// holds the certificate of a version that the registry lacks.

// A LostWriteError means that a change was not made, because it would take the place of a write that a rescue has lost.
type LostWriteError struct {
	Name    string
	Version uint64 // of the lost write
}

func (e *LostWriteError) Error() string {
	return fmt.Sprintf("a rescue of the registry has lost version %d of %s, and a new write would take its place for good. "+
		"\"ark renew\" says how to put it back, or to give it up", e.Version, e.Name)
}

// SpareLost fails if a signed record would take the place of a lost write, and is not that write itself.
func (t *Turn) SpareLost(ctx context.Context, signed *record.Record) error {
	return t.spareLost(ctx, signed.Version, func(lost *record.Record) bool {
		return lost.AsSigned().Digest() == signed.AsSigned().Digest()
	})
}

// spareLost is SpareLost for a record that may be unsigned. isSame says whether it is a given lost write.
func (t *Turn) spareLost(ctx context.Context, version uint64, isSame func(lost *record.Record) bool) error {
	if t.w.BeforeRescue == nil {
		return nil
	}
	held, err := t.w.BeforeRescue(t.name, version)
	if err != nil || len(held) == 0 {
		return err
	}
	// The rescue may have kept those versions, and a claim is signed without knowing the newest.
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	now, err := patiently(ctx, func() (*client.Result, error) {
		return t.w.Registry.With(client.Options{}).LookupPrivately(ctx, t.name)
	})
	if err != nil {
		return &ReadError{Name: t.name, Cause: err}
	}
	next := record.After(t.name, now.Record, record.Format1).Version
	lost := slices.DeleteFunc(held, func(r *record.Record) bool { return r.Version < next })
	if takesNext := version == next || version == 1 && now.Record.Free(); !takesNext || len(lost) == 0 {
		return nil
	}
	if t.restores = isSame(lost[0]); t.restores {
		return nil
	}
	return &LostWriteError{t.name, lost[0].Version}
}
