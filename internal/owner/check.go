package owner

import (
	"context"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// Check returns the error with which Make would refuse a change, and signs nothing. It is for a caller that has many changes, and has
// looked all their names up at once. The change must be no claim. Current is nil for a name that was never claimed.
//
// Make does not read the name again for a change that has passed. It signs the version after current, and so is Lost if another
// writer has come between.
func (w *Writer) Check(ctx context.Context, ch *Change, current *record.Record) error {
	ctx, cancel := w.limit(ctx)
	defer cancel()
	reader := &Turn{w: w, name: ch.Name}
	switch made, err := reader.examine(ctx, ch, current); {
	case made != nil || err != nil:
		return err
	case current.Free() && !ch.isNeedlessAt(current):
		return &client.RefusedError{Reason: client.ErrNotClaimed}
	case !ch.canSignFor(current.Owner) && (ch.Verb == Set || !ch.isNeedlessAt(current)):
		return &NotOwnerError{ch.Name, current.Owner}
	}
	ch.Current, ch.checked = &client.Result{Name: ch.Name, Record: current}, true
	return nil
}
