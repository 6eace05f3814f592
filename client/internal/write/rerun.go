package write

import (
	"bytes"
	"context"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/rerun"
	"github.com/ark-registry/ark/record"
)

// earlierRun returns the outcome of a draft whose id an earlier call has saved, in from or before it. It returns nil and
// no error only if no call has. A program that reads a name before each attempt would otherwise write once for each.
func (wr *Writer) earlierRun(
	ctx context.Context, from *record.Record, next *record.Content, keys []record.Signer,
) (*Outcome, error) {
	if next.Request.IsZero() || next.HasNewRequest() {
		return nil, nil
	}
	request := rerun.Request{ID: next.Request, Keys: record.PublicKeys(keys), IsAnyChange: true}
	older := func(later *record.Record) ([]*record.Record, error) {
		return wr.reader.Versions(ctx, later.Name, later.Version-1, later.Prev)
	}
	answer, r, err := request.HasRun(from, older)
	var isSame bool
	if answer == rerun.Yes {
		isSame, err = isSameChange(from, next, r, older)
	}
	if answer == rerun.No {
		return nil, nil
	} else if err != nil {
		return nil, fault.Undetermined("whether an earlier call has saved this request could not be read", err)
	}
	certified, err := wr.reader.Renew(ctx, r)
	if err != nil {
		return nil, fault.Undetermined("an earlier call may have saved this request, and its certificate could not be read", err)
	}
	if !isSame {
		return nil, &fault.LostError{Certified: certified}
	}
	return &Outcome{Certified: certified, Earlier: true}, nil
}

// isSameChange reports whether the record of an earlier call has made the change that a draft makes to from. Whatever
// the draft leaves as it is may have been changed by others in between.
func isSameChange(
	from *record.Record, next *record.Content, earlier *record.Record, older func(*record.Record) ([]*record.Record, error),
) (bool, error) {
	var before record.Content // It is empty before a first claim.
	if earlier.Version > 1 {
		page, err := older(earlier)
		if err != nil {
			return false, err
		}
		before = page[0].Content
	}
	hasOwner, hasData := earlier.Owner.Equal(next.Owner), bytes.Equal(earlier.Data, next.Data)
	keepsOwner, keepsData := from.Owner.Equal(next.Owner), bytes.Equal(from.Data, next.Data)
	hasMemo := bytes.Equal(earlier.Memo, next.Memo) || bytes.Equal(from.Memo, next.Memo)
	gave := hasOwner && !before.Owner.Equal(earlier.Owner)
	wasTransfer := !before.Owner.IsNobody() && !before.Owner.Equal(earlier.Owner)
	// An edit may have written the data that the name had, but a transfer has then only passed that on.
	wrote := hasData && !(wasTransfer && bytes.Equal(before.Data, earlier.Data))
	if keepsOwner && keepsData { // The draft changes nothing now, so it may have been either.
		return hasMemo && (wrote || gave && wasTransfer), nil
	}
	return hasMemo && (gave || keepsOwner) && (wrote || keepsData), nil
}
