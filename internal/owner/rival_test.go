package owner_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A name may have a certificate for each minute of a year.
func TestAnUpdateListsNoCertificatesUnlessThereHasBeenARescue(t *testing.T) {
	w := &owner.Writer{Registry: start(t)}
	must(w.Do(t.Context(), claimOf("a.ark")))
	w.KeptAfter = func(string, uint64) (*record.Record, error) {
		t.Error("the certificates are listed")
		return nil, nil
	}
	ch := appending("a.ark", "; more")
	ch.Redo = true
	want(t, owner.Saved, 2)(w.Do(t.Context(), ch))
}
