package write

import (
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
	request := rerun.Request{ID: next.Request, Keys: record.PublicKeys(keys)}
	if !next.Owner.Equal(from.Owner) || next.SameAsked(&from.Content) { // A transfer that has been made now looks idle.
		request.Gives = &next.Owner
	}
	answer, r, err := request.HasRun(from, func(later *record.Record) ([]*record.Record, error) {
		return wr.reader.Versions(ctx, later.Name, later.Version-1, later.Prev)
	})
	if answer == rerun.No {
		return nil, nil
	} else if err != nil {
		return nil, fault.Undetermined("whether an earlier call has saved this request could not be read", err)
	}
	certified, err := wr.reader.Renew(ctx, r)
	if err != nil {
		return nil, fault.Undetermined("an earlier call may have saved this request, and its certificate could not be read", err)
	}
	// A transfer passes on whatever data the name has by then, so only an edit or a claim is known by its data.
	isSame := r.SameAsked(next) || from.Held() && request.Gives != nil
	if answer != rerun.Yes || !isSame {
		return nil, &fault.LostError{Certified: certified}
	}
	return &Outcome{Certified: certified, Earlier: true}, nil
}
