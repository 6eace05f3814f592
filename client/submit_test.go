package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/record"
)

func TestAWriteOutlastsSeatsThatAreTooBusyToHearEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attempts := func(results ...error) error {
			_, err := persist(t.Context(), &Client{ctx: t.Context()}, nil, func(context.Context, *record.Record) (*Outcome, error) {
				next := results[0]
				results = results[1:]
				return nil, next
			})
			return err
		}
		tooFew := unavailable(context.DeadlineExceeded)
		if err := attempts(errFull, tooFew, tooFew, nil); err != nil {
			t.Error("after an overload:", err)
		}
		if err := attempts(tooFew, nil); !errors.Is(err, ErrUnavailable) {
			t.Error("with no sign of life:", err)
		}
	})
}
